# B1463: an import of tiny keys made a nearly full source evict them

**How it showed.** Found by a model that tested the fix of [B1460](1460-a-demoted-master.md), which had made it worse. A source with 160 kB to spare evicted about 900 keys.

**Cause.** The import counted only the data that it asked for. It had 256 questions under way however little room there was, and each now brought an `INFO` too.

**Fix.** The number of questions also goes by the source's spare memory.

**Test.** `imports.TestManyTinyKeysDoNotMakeTheSourceEvict`.

**Cost.** An import is slower from a source with under 2 MiB to spare.
