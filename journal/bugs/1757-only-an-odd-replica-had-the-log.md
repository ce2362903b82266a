# B1757. A group stopped if only an odd replica had its latest entries

**Found by:** the model that fixed [B1564](1564-a-difference-is-forgotten.md), as it listed what that fix would cost. It was the admitted cost of [B754](754-differing-replica-serves.md).

**How it showed.** In the simulator, one replica of three had been named, and the leader died after a write that only those two had. The third could not be elected, and the named one would not stand.
Restarting both used to end the wait, at the risk of wrong answers. With stored findings, the only way out would have been a recovery that lost the write.

**Cause.** An odd replica's log is sound, but only a leader passes a log on.

**Fix.** If its group has had no leader for 1.5 s, or longer on slow links and disks, an odd replica stands, and says in its requests that it will serve nothing. Once a majority has its log, it resigns in favour of one of them.

**Test.** `sim.TestAnOddReplicaPassesOnTheWritesThatOnlyItHas` †.

**Cost.** Such a failover takes two elections. An odd replica sends no snapshot, so the group still waits if a majority needs one from it.
