# B1795. An import finished while a writer was left, if its key ended up the same

**Found by:** a model that [tested the new features](../trying-limits-and-moves.md) before their release.

**How it showed.** A client pushed to a list and popped from it every 5 ms, as happens in a queue whose consumer keeps up. `tappet import --follow` was told that the writers had stopped, and exited with 0 after 0.2 s. The next job that stayed in the list was lost. A client that kept renewing a lock was missed too.

**Cause.** Expiries must not count as writes, so a key counted only if its value differed from the copy's.

**Fix.** Once the source has named all that came before the operator's word, the import counts how often it names each key. Without a writer that is at most once for each database, when the key expires there. The import does not finish before it has counted for one round.

**Test:** `imports.TestAWriterIsNoticedEvenIfItsKeyEndsUpTheSame`.

**Cost.** The finish can take one more round. A URL that names one database needed [another fix](1863-a-writer-in-one-database.md).
