# B786: work on expired keys was not counted

**How it showed.** A model that tested queues and feeds found it. Just after 30,000 holds had ended together under a feed, one `MSET` of 12,000 of them took seconds, and caused elections. So did 1,000 `RANDOMKEY`s after 300,000 keys had expired.

**Cause.** For each key that it wrote, the leader searched 32 pages for the key's party. Scans and counts pass over expired keys that have yet to be swept. Package `kv` did both, where no command could count them.

**Fix.** Package `kv` counts such work where it does it ([effort.go](../../internal/core/kv/effort.go)), for reads too, and it goes towards both the limit and the pacing of requests. A command with many keys stops writing once it has passed the limit.
Counting alone would have turned the `MSET` into an error. So the overlay now keeps a crowd's parties until the state changes, and the feed's entries for expiries do not count against the write that meets them, up to as much again as the limit.

**Tests.** `command.TestPassingOverExpiredKeysCountsAsWork`, `TestAWriteToACrowdOfExpiredHoldsLooksThroughItOnce` and `TestLookingForPartiesCountsAsWork`.

**Cost.** The first write to a crowd in each entry sorts it into parties, which takes about a millisecond. By the counts, `RANDOMKEY` or `KEYS` gets `ERR` if it has to pass some 4,000,000 expired keys, until they are swept.
