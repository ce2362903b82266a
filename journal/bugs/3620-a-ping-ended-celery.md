# B3620: a rolling restart behind HAProxy ended Celery's worker

**Who found it.** A model that tested the clients, in two runs of two.

**Cause.** Celery sends `PING` on each new connection, and exits after an error. A node that is starting answers `PING` with one, so that load balancers leave it out.

**Fix.** Only a `PING` in database 0 is a health check. In a numbered database, where commands wait for the cluster, it gets `PONG`. The tester's script passed through 15 restarts.

**Cost.** A health check that selects a database no longer sees trouble. The changelog says so.

**Test.** `forward.TestOnlyAPingInDatabaseZeroIsAHealthCheck`.
