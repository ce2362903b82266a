# B2032: a quick call of a script waited among a flood of slow ones, until its patience ended

**How it showed.** `scripts.TestAFloodOfSlowScriptsFailsNoQuickScriptOfItsForwarder` got `UNCERTAIN` in CI, and then in one run of three. In release 1.1.0 such a call waited up to 0.6 s, and did no harm. Now some took 0.8 s, which is all the patience that a plain address has [since B1028](../copies-at-another-node.md).

**Cause.** A leader judges each connection by what its requests have taken. But a forwarder sent the quick caller's script on the first idle connection, which the flood had often just used. And the leader forgot a connection as soon as it had been quick, so that it ranked with the flood's newcomers.

**Fix.** A caller keeps to the connection that it last used, or takes a fresh one. With that alone, one run of 12 still failed. So the pacer also remembers for 10 s a connection for which a slow script was quick, and lets its lone request go first until it has a slow one.
With both, 30 runs of 30 passed, and the longest wait was 0.51 s.

**Cost.** A forwarder opens its connections for scripts sooner. A caller's first request still has no history to go by. [B924](924-script-flood-starves-callers.md) is unchanged.

**Test.** `forward.TestACallerKeepsToARouteThatNoFloodHasUsed` and `pace.TestACallerForWhomASlowScriptIsQuickGoesBeforeNewcomers`.

[Numbered batches](../numbered-batches.md) have since replaced the forwarder's connections for scripts, and the test of those.
