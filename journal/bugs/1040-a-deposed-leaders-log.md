# B1040. `recover` preferred a deposed leader's log to a later backup

**Found by:** a model that tested the operator's tools.

**How it showed.** A leader was cut off and was sent a write. The others sold seats and were backed up, and were then lost. The recovery lacked 98 and 149 of 1,000 sales, in two runs.

**Cause.** The two copies were compared by log time. An idle group stamps nothing, so the one uncommitted write carried all of the idle time, while the next leader went on from the last committed stamp.

**Fix.** They are compared by term first, as [B745](745-recover-ignores-newer-backup.md) describes. A backup that an earlier release made has no terms, so it can still be passed over in this way.

**Test:** `TestALaterTermOutranksTheLastStampsOfALeaderThatWasCutOff`.

**Cost.** A manifest has one more number for each group.
