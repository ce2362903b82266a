# B1863. An import of one database finished while a writer was left

**Found by:** a model that [tested the new features](../trying-limits-and-moves.md) before their release.

**How it showed.** With a URL that ends in `/2`, a client kept pushing to a list there and popping from it. The import exited with 0, as in [B1795](1795-a-writer-went-unseen.md).

**Cause.** The source does not say which database a name is from, and the others may stay in use. So B1795's rule was switched off.

**Fix.** A key that is named twice after the operator's word is watched in that database, with `WATCH`, and an aborted `EXEC` counts as a write. The import does not finish within 0.2 s of its first watch.
To count every name would never finish beside a busy database. `OBJECT IDLETIME` is in whole seconds, and the import's own reads reset it. Neither was built.

**Test:** `imports.TestAWriterIsNoticedInTheDatabaseThatTheURLNamesAndInNoOther` and `TestAWriterIsNoticedInTheDatabaseOfARedisCluster`.

**Cost.** With such a URL, the source's user needs `+watch +multi +exec`. Only the 16,000 keys that are named most are watched, so that many busier keys in other databases can still hide a writer whose key ends up the same.
