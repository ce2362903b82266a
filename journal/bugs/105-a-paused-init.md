# B105: an `init` that was paused founded after its reservations had lapsed

**How it showed.** Found by an independent AI model that tested the network code, by reading, and then by a test. A node founded for an `init` whose reservation had lapsed, or had passed to another `init`.
So if one was paused for 30 s between its two steps, and another took some of its nodes meanwhile, both could found a cluster. No node could be founded twice, as it is admitted only once.

**Cause.** `found` checked that the process was the one that `init` had seen, but not the reservation.

**Fix** ([founding.go](../../internal/cluster/founding.go)). `found` is refused unless the reservation stands. The first node to found was the first to be reserved, so the others' still stand too.

**Test.** `cluster.TestAnInitThatHasLostItsReservationFoundsNothing`.

**Cost.** Such an `init` must be run again. A founder that hears nothing of its cluster until its own reservation has lapsed is still an empty node to another `init`, as in [B3](03-a-second-cluster.md).

**Review.** An independent AI model delayed `found` by 33 s. The old build founded two clusters, and the new one refused. An `init` of `8d8a9ea` is now refused too, with the misleading advice to run it again.
