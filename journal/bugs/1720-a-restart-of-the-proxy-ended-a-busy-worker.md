# B1720: a planned restart of the proxy ended a busy worker of RQ

**How it showed.** The first test that restarted the proxy under busy job queues lost RQ's worker, with the job that it had taken. Earlier tests had idle workers.

**Cause.** RQ reconnects only while it asks for its next job. The proxy handed out jobs until it stopped, and closed its port at once, so the worker was refused in the middle of one.

**Fix.** A proxy that is told to stop first holds back new pops. It serves all else until 1 s after the last job was taken ([stop.go](../../internal/front/stop.go)).
It then ends a connection in a numbered database only once that has been quiet for 0.3 s or is about to run a script, for up to 0.75 s. Sidekiq would otherwise lose a scheduled job between taking it and queueing it.

**What failed.** At first it hung up on each new pop at once. Celery then reconnected seven times in a second. Ending the waiting pops at the start made it reconnect twice, and in one run of five it crashed in its own event loop.
A quiet moment alone did not do for Sidekiq, whose poller has none under a backlog: four jobs were lost in eight restarts.

**Test.** `forward.TestAStoppingProxyLetsAWorkerFinishItsJobAndGivesItNoOther`, `TestAStoppingForwarderLetsAScheduledJobThatWasTakenBeQueued`, and `queues.TestLibrariesWithNoClusterModeLoseNoJobAndNoWorker`, which failed before the fix.

**Cost.** A proxy with busy workers takes up to about 3 s longer to stop.

**What is left.** A job that runs for longer, and ends while no proxy listens, still ends its worker, as it does when Redis restarts.
Celery 5.2 with its defaults often takes no more jobs after any lost connection: in three runs of three here, and in one of two when Valkey was restarted.
With `--without-mingle --without-gossip --without-heartbeat` it went on after each of six restarts of Valkey. With those, one task had no result within a minute in about fifty restarts of the proxy.
We did not trace that. Celery had logged that it was restoring an unacknowledged task as the proxy stopped, which it otherwise does after an hour. So the test ends Celery before it restarts the proxy.
BullMQ on node-redis records a job that has run as failed, if its report is on its way when the connection closes. The library resends nothing, and no server can see a command that has yet to arrive. The test allows that one reason, on that library.
