# B1372: a slot's taker sent clients back to its giver

**Who found it.** The model that [made the tests steady](../steady-tests-operations.md). With views that were made up to 0.3 s late, go-redis ran out of redirections in 16 runs of 20. The unchanged build passed all of 65.

**Cause.** The giver sends its waiting clients on once the Take is answered. The taker's node routed by a view that another goroutine had yet to refresh.

**Fix.** That node answers the Take only once its view has the slots' new group, or after 500 ms.

**Test.** `cluster.TestATakeIsAnsweredOnlyOnceItsNodeRoutesToTheTaker`.

**Cost.** The clients of a handoff wait for that refresh, which is usually due within 5 ms.
