# B3026. A worker that left during its pop made another client's write fail

**Found by:** a model that tested the forwarder.

**How it showed.** A worker sent `INCR` and `BLPOP` together, read the first reply, and shut down a second later. Another connection's equal `INCR` then got `UNCERTAIN`, on a healthy cluster.

**Cause.** The worker's end left a mark for its whole volley, and an equal write with nothing behind it fitted that. But the forwarder knew that the `INCR` had been answered long before, so only a client that resends whole pipelines could repeat it.

**Fix.** The answered start of a volley is now what an earlier volley has always been, namely a piece. It is a copy only if the rest of its pipeline follows. That holds for marks, for warnings and for tallies, since at plain addresses each of the three refused the write by itself.

**Cost.** An equal lone write waits for 0.25 s, for 3.5 s at a proxy. At nodes that lasts for 12 s, and another node may wait twice. A copy that pauses for 0.25 s within its answered start is no longer recognised, which the promise has always left out.

**What is left.** Another worker's equal `INCR` *and* `BLPOP` are still refused once. A client whose timeout is shorter than its `BLPOP` sends the same bytes at the same times.

**Tests.** `patience.TestWritesWhoseRepliesWereReadAreCopiesOnlyWithTheRestOfTheirPipeline`, and `sim.TestAWorkerThatLeavesWhileItBlocksCostsALoneCallerNoError` with two planted bugs.
