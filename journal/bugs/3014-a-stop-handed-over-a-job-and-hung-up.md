# B3014: a stopping proxy handed over a job and hung up

**Who found it.** A model that reviewed the design suspected it, and one that tested the proxy showed it.

**How it showed.** An idle worker of RQ waited at the proxy, which got SIGTERM within 0.6 ms of a push. The worker got the job's id and could not fetch the job, which stayed "queued" in no queue.

**Cause.** The drain knew only when a pop had last been answered. With idle workers it ended at once, and the waits were recalled after the port had closed.

**Fix.** The drain recalls the waiting pops when it begins, and lasts while any is under way ([drain.go](../../internal/front/drain.go)). One that brings a job is then waited for, as in [B3027](3027-a-drain-went-by-a-timer.md).
A recalled worker is hung up on only when the drain is over, since [Celery crashed](1720-a-restart-of-the-proxy-ended-a-busy-worker.md) when it had to reconnect twice.

The tester also read that a stopping process could miss the item of a connection that had just been reset. Its loops now wait until every pop has been answered. We did not reproduce that.

**Cost.** Idle workers take no jobs during the drain.

**Test.** `forward.TestAJobThatIsUnderWayAtAStopCanStillBeFetched`. It failed before the fix, and the tester's script now passes.
