# B1560. A second recovery took a lower term than the first

**Found by:** a model that read the code of `recover`.

**How it showed.** On ten real nodes, a group was recovered to term 65,540 and backed up. All its members were then lost, and the other nodes restarted. The second recovery gave it term 65,538.
The suspected loss did not follow: a third recovery kept the newer log, and not the old backup. Copies are ordered by tenure first, and a recovery gives its slots a new one.
By reading, terms decide only if one handoff of the group is under way through both recoveries, since the tenures are then equal. That was not shown on real processes.

**Cause.** The term came from the survivors and from gossip, which is on no disk.

**Fix.** The term is at least 2^20 for each node that the map has given up. That list grows between any two recoveries of a group.
The clock would also have served, but a handoff ranks its copies by the low 20 bits of the term, and this way those stay as they were. The same run now gives 3,211,268 and then 8,454,146.

**Test:** `rescue.TestARecoveryOutranksEarlierOnesWhoseTermsAreForgotten`.

**Cost.** A recovered group's term is a longer number.
