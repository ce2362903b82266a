# B3620: a rolling restart behind HAProxy ended Celery's worker

**Who found it.** A model that tested the clients, in two runs of two.

**Cause.** Celery sends `PING` on each new connection, and exits after an error. A node that is starting answers `PING` with one, so that load balancers leave it out.

**Fix.** Only a `PING` in database 0 is a health check. In a numbered database, where commands wait for the cluster, it gets `PONG`. The tester's script passed through 15 restarts.

**What is left (B3902).** A later reader saw in a test rig that Celery sends one `PING` before its `SELECT` if it has no password. That cannot be told from a health check, and still gets the error.

**Cost.** A health check that selects a database no longer sees trouble. The changelog says so.

**Test.** `forward.TestOnlyAPingInDatabaseZeroIsAHealthCheck`.
