# B61: torture's `slow-disk` failed a sound store on a busy machine

Found by torture, on a busy machine.

**How it showed.** A node with syncs of 30 ms still led 11 groups after 5 s, while two tortures shared four cores. With two on two cores, both failed at their first strike, of 50 ms.

**Cause.** The test was wrong. A node gives way if it waits three times as long as its peers, and an evenly overloaded cluster must change no leaders.
Traced at every sample, the victim waited 100 to 200 ms for its own turn and disk. Its healthy peers, short of CPU, waited 60 to 240 ms at their worst.
The test took it for granted that they wait next to nothing.

**Fix.** The fault is drawn and judged as before. But if the victim leads on, and the quickest majority of its peers meanwhile waited a third of the delay or more,
the delay becomes four times their wait, and the victim has 5 s again. At 2 s nothing is excused. So no run passes unless the victim gives all its groups away.
The peers' wait is a new gauge, `tappet_local_wait_seconds`. The simulator's scenarios, which take no node's word, still hold the measure itself to account.

**Tests.** `torture.TestADiskIsSlowedFurtherOnlyIfItDoesNotStandOut`. With two tortures on two cores, the delay rose to about 0.8 s, and the groups moved.
A store that was altered to put up with 150 ms still failed, at 50 ms.

**Cost.** Where the peers had one bad moment, a store that is late in giving way is judged on a slower disk than was drawn.

**Review.** An independent review read the new judging against the old, and against `leading`'s rule, and accepts it. The draw and the 5 s are unchanged; the majority and the factor
are the documented ones; each retry raises the delay by a third or more, so it ends; and a victim that never gives way always fails. Beside quiet peers it is the old test.
It is more lenient only as the cost says, and a bad moment includes the 1.3 s before the fault, and half the peers taking over 1 s to serve their metrics.
The exit status 3 of a removed node (B22) and the further refusals of Jepsen input (B17) were read too, and nothing was found.
