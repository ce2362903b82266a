# B716: a plain address in a minority kept its blocked clients

**How it showed.** A model that tested clients cut a node off. Its worker had no answer after 45 s.

**Cause.** Only new requests were checked for the node's trouble.

**Fix.** After about 3 s of trouble, the waits are recalled as for [B700](700-a-stop-threw-away-popped-items.md). A job queue's connection is then closed, and any other client first gets an error.

**Test.** `forward.TestAWaitEndsWhenItsNodeStaysInAMinority`.

**Cost.** It lost items, until [B1026](1026-a-short-wait-lost-its-item.md) gave a recalled pop longer.
Since [B711](711-errors-harmed-job-queues.md), a pop that is in doubt is not sent away at all.
