# B3781: A flipped bit can be served

**Who found it.** A model that read the project's records for admitted faults. [Stored findings](../stored-findings.md#what-is-left) and [the check after release 1.1](../check-after-1.1.md) had it, but no list of known issues did.

**How it shows.** A replica whose memory has changed serves until a round names it. No round does if there is a tie, or if every replica has copied it. A finding is also lost, until the next round, if all that know it restart before it is logged.
`recover` compares two survivors only if their logs end at the same entry.

**Cause.** A state has nothing by which one replica could tell that it is wrong. Only a majority can.

**Fix.** It is open. The attempt gave [B3780](3780-a-copy-outvoted-the-sound-replica.md), which keeps the sound copy from being named and wiped. These were weighed for the rest, and not built:

| Option | Why not |
|---|---|
| Let no replica serve in a tie | The group would stop until an operator came, also when only a follower is wrong. The wrong value would still be served until the round. |
| Settle a tie by replaying each replica's files | It needs room for a second state. Under the flood that spreads a flip, a checkpoint has soon saved it too. |
| A checksum in each record and each node of a tree, checked at every read and snapshot | This is the cure. It changes the layout of every page, and each read and write would pay. There was no time to build and measure it. |

**Test.** `sim.TestAWrongStateIsNotServedOnceARoundHasSeenIt` is marked.
