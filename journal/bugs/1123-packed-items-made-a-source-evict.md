# B1123: a compressed list made an import's source evict keys

**How it showed.** A model that tested the fix of [B1023](1023-a-page-of-large-items.md) set `list-compress-depth`. A list that took 626 kB gave a reply of 40 MB, and the source evicted its 5,000 holds.

**Cause.** The import took `MEMORY USAGE` for a bound on a key's replies. That is false of a compressed list, and of a stream, whose entries share the names of their fields.

**Fix.** If the source has a `maxmemory`, a list or a stream counts as the most that it could unpack to. The source's settings would not tell, since a list stays compressed after they change.

**Test.** `imports.TestPackedItemsDoNotMakeTheSourceEvict`.

**Cost.** From such a source, fewer lists and streams are read at once, and more of them in small pages. We did not time it.
