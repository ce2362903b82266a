# B3422: a planned stop repeats a write that a lone wait follows

This bug is open. [B3261](3261-a-pipeline-on-a-slow-link-was-cut.md) is the part that has been fixed. To keep the exception to numbered databases should cure database 0, and has not been tried.

**How it shows.** A model that tried to break the fix of B3022 sent `BLPOP` 20 or 100 ms behind an `INCR`, and stopped the process. 4 pipelines of 34 ran twice, at the proxy and at a node.

**Cause.** A blocking command that arrives alone is taken for a worker's, and a stop hangs up on it, which RQ needs.

**Test.** Its script is marked in [reported_test.go](../../internal/lab/e2e/open/reported_test.go).
