# B1074: a slow `KEYS` made go-redis run a write four times

**How it showed.** A model that tested the proxy pipelined a write with a slow `KEYS` or `DBSIZE`. go-redis timed out, and resent the pipeline three times.

**Cause.** The limit of [B940](940-a-healthy-pipeline-was-cut-short.md) covered only commands that go to one leader. Those that ask group after group had none, and nor had scripts with no keys, which the forwarder runs itself.

**Fix.** An overdue command that asks the whole cluster is not begun. Behind a write in a pipeline of go-redis, one that has begun ends with the pipeline's 2.6 s, and no script is begun after that.

**Test.** Those in `internal/forward/surveys_test.go`.
On real processes, an `INCR` before 3,000 pairs of `KEYS` and `DBSIZE` ran four times, and now runs once.

**Cost.** Such a `KEYS` gets `NOTDONE`, and such a `FLUSHALL` gets `UNCERTAIN`, even if the program has raised its timeouts.
