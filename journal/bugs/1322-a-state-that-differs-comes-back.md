# B1322. A replica that was known to differ could still come to serve

**Found by:** a model that read the fix of [B754](754-differing-replica-serves.md). It has been shown in the simulator and in a unit test, and not on real processes.

**How it showed.** Scrubbing had named a replica, whose node then restarted on the same state. It won the next election. And `recover` would found a group on such a replica, even beside a sound survivor with the same log.

**Cause.** Only the replica itself kept out of elections, and it forgets its verdict when it restarts. A recovery went by the ends of logs alone.

**Fix.** The others give it no vote, until a round agrees with it. `recover` refuses to let it replace another survivor, and says so in its plan if it is the last.

**Tests:** `sim.TestADivergedReplicaIsNotElectedAfterItsRestart` and `rescue.TestNoGroupIsFoundedOnAStateThatIsKnownToDifferIfAnotherSurvives`.

**Cost.** A replica that its restart has healed may not lead until the next round either ([B1620](1620-a-healed-replica-gets-no-vote.md)). Verdicts are still not stored, so if a majority restarts, the difference is unknown again until that round ([B1564](1564-a-difference-is-forgotten.md)).
