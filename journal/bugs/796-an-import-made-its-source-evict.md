# B796: an import made its source evict keys, and called both sides equal

**How it showed.** Found by a model that tested the importer. A Valkey that was three quarters full lost all 100 holds, and so did the target. The import exited 0.

**Cause.** 256 workers each asked for 32 elements at once, whatever their size, and replies count towards `maxmemory`. The second pass then took an evicted key for a deleted one, and deleted its copy.

**Fix.** The importer weighs each key first, and `room` bounds the unanswered pages to 4 MiB, or an eighth of the memory that the source has left. A large key begins with a page of one element. `MEMORY USAGE` with its default of five samples was not used, since it can miss the one large field of a hash. Only the sweep now deletes, and the import fails before it if `evicted_keys` has risen. That covers what no reader can prevent: a source with no room for one reply, or whose own writers make it evict.

**Test.** `imports.TestAnImportDoesNotMakeItsSourceEvict` and `TestTheCopyOfAnEvictedKeyStays`.

**Cost.** One more round trip to the source for each read of a string, and two for a collection. A cache that evicts by itself is copied, but the import exits 1.
