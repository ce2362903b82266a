# B956: an import took its own copy for the target's key

**How it showed.** A model that tested the connectors suspected it. With a scan that was made to repeat a page, keys that then changed at the source were listed as conflicts. By reading, one that was deleted there would have stayed.

**Cause.** `SCAN` may give a key twice. The second copy found the key present, and noted that the target had had it before.

**Fix.** The first pass copies each key once.

**Test.** `imports.TestAKeyThatIsListedTwiceIsStillTheImportsOwn`.

**Cost.** None.
