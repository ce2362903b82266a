# B41: the fault injector went on throttling after its fault had ended

Found by an independent review of `8d8a9ea`.

**How it showed.** In torture at the peak, the cluster was not whole a minute after a congested uplink had been lifted.

**Cause.** The injector delivered what it had held back, up to 4 MiB, at the low rate. The store should have survived that too, and did not: that is [B39](39-queues-feed-themselves.md).

**Fix.** A throttle lets its backlog go when it is lifted. What it did before is kept as a fault of its own, `trickling-streams`, so that this fix does not hide B39.

**Test.** `fault.TestAThrottleEndsWhenItIsLifted`.

**Cost.** With one more fault, a seed of torture draws another order.
