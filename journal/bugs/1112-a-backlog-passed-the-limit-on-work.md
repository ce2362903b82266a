# B1112: the limit on work shut a reader with no COUNT out for good

**How it showed.** A model that tested the fix of [B790](790-reader-never-resumes.md) found it. `XREADGROUP` of ten streams with 1,000 new entries each was refused at every try.
So was a read of 12,000 pending entries, and an `XREAD` of 150,000 short ones.

**Cause.** Such a read took what fitted in a reply's bytes, but not what fitted in a request's work or its 9 MiB of writes.

**Fix.** It now counts each entry against all three ([stream_room.go](../../internal/core/command/stream_room.go)). It always takes one entry, since an empty reply says that nothing is new.

**Test.** `command.TestAReaderWithNoCountStaysWithinTheLimitOnWork`.

**Cost.** The work is estimated from above. So a read that only just fitted, or one of thousands of streams that all have entries, may now take two requests.
