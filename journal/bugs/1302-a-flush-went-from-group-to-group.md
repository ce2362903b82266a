# B1302: a flush behind a write could never finish

**How it showed.** A model that read the fix of [B1221](1221-a-flush-could-never-finish.md) suspected it. With 60 groups and round trips of 10 ms, `incr n` and `flushall` in one pipeline got `UNCERTAIN` after 0.85 s, and left 283 keys of 1,000. Another try would begin at the first slot again.
For the same reason, a lone flush could go on deleting long after its client had gone, if the end of its connection never arrived.

**Cause.** A forwarder emptied one group after another, with two round trips for each.

**Fix.** It asks for the table of slots once, and empties up to 256 ranges side by side. A group refuses a range that has been divided since, and only that one is then walked. The same flush took 0.06 s.

**Test.** `forward.TestAFlushDoesNotGoFromGroupToGroup`.

**Cost.** All groups do that work at once. A forwarder that reaches only another plain address has no table, and still goes step by step.
