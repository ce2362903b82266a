# B3800: a pipeline that times out gets other callers' writes refused

**Status.** Open.

**How it showed.** A model that tested the clients saw 85 pipelines of go-redis get `UNCERTAIN` in planned restarts, and only in runs that had pipelines of 500 commands.

**Cause.** The restarts are not the cause. A repeat of 20 restarts had 16 such errors, of two kinds.

- Seven were true copies. Each pipeline had 500 `MGET`s across groups, took over 5 s on a crowded machine, and was resent by go-redis after its timeout. Four of them had begun before the first restart, and a run with no restart had five.
- The other nine were honest pipelines with a `SET` that all callers made alike. They came within 12 s of such timeouts. A connection that ends late leaves the writes of its last 32 volleys open as [pieces](../../spec/tallies.md#when-a-write-moves-on), since its client may resend those too.

The second kind began during a stop, and the run with no restart had none, so the stop was the first guess. A script with bare connections told the two apart:

| While a slow pipeline that has written is under way | Another caller's equal write |
|---|---|
| Its client leaves | `UNCERTAIN` |
| Its node is stopped, and the client waits | `OK` |
| Both | `UNCERTAIN` |

**Why it is open.** A leader has only a hash of each write, and cannot tell a piece that is resent from another caller's pipeline. To settle the pieces of a connection that ends late would let the start of a resent pipeline run twice.

**Test.** `open.TestATimeoutRefusesEarlierWrites` is marked. Its control is the second row, and passes.
