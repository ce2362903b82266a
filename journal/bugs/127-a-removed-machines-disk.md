# B127: the simulator waited for the disk of a machine that had been removed

**How it showed.** Found by fresh seeds: with 8500081618, a healed cluster did not settle at `8ea4910`. Every group served and was where the map wanted it. At `5c4a30c` that seed is another run, but the mistake was there too.

**Cause.** The simulator was wrong, and the store right. n14 had joined and been removed before it ever started. A fault then chose to replace it. The operator looked at the map, saw that it was removed, and cleared it away.
The fault went on, and marked its disk as lost. A machine that has gone never recovers, and a cluster has not settled while a disk is lost.

**Fix** (`replaceNode`). A machine that has gone is left alone. No check is changed, and only runs that came to this are: they could never settle. No other fault harms a machine after it has asked for its removal.

**Test.** `sim.TestAMachineThatHasGoneLosesNoDisk`. The seed passes.

**Review.** An independent review agreed: a machine that was removed holds no replica, and no check has changed.
