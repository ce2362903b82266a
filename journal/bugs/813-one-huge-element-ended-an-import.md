# B813: one huge element ended a whole import

**How it showed.** Found by a model that tested the importer. A field of 65 MiB stopped every import with "the reply is not RESP".

**Cause.** The reader refused the string, which broke the connection that all workers share.

**Fix.** The importer's reader keeps one byte more than the longest value, and skips the rest. That is enough to refuse the key by name.

**Test.** `imports.TestAHugeElementCostsOnlyItsKey`.

**Cost.** None.
