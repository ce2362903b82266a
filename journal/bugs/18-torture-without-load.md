# B18: torture passed with no load running, and `bench merge` with a bad part

Found by an independent review of `8d8a9ea`.

**How it showed.** In CI's plan, 17 of 70 faults struck after the load had ended, every wipe and flipped bit among them, and the
run passed. `bench merge` exited 0 if one part was invalid and another unchecked, or if one part was named twice in place of another.

**Cause.** The load was given 12 s for each fault, but a node with a slow disk rests for 25 s; and nothing compared the two.
A merge counted as checked only if every part was, and counted its files, not its parts.

**Fix.** Torture's load has no end of its own, and is stopped after the last fault. A run fails unless requests were due during
each fault, and the load ended after it. A merge keeps the worst verdict; with an unchecked part among checked ones it is
inconclusive. The same part twice, or parts of different plans, exit 2. An unchecked run now prints a seat that was sold twice.

**Tests.** `torture.TestARunFailsIfAFaultStruckWithoutLoad`, `torture.TestTheLoadHasNoEndOfItsOwn`, `bench.TestAMergeIsNoBetterThanItsParts`.
With the load running throughout, CI's plan of every fault passed: 1.7M requests in 9 minutes.

**Cost.** A load draws at most a minute of requests beforehand, so a longer `bench` at a low rate draws the rest as it goes.

**Review.** An independent review merged two real generators, in different time zones and with different numbers of processes, and found both cases of the reproduction in the new test, with exact statuses. The reproduction of torture showed [B61](61-slow-disk-on-a-busy-machine.md).
