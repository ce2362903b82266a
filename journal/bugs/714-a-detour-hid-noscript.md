# B714: a detour hid `NOSCRIPT`

**How it showed.** A model that tested clients kept the proxy from one leader. redis-py then released none of 20 locks.

**Cause.** A plain address answers any failure of a first attempt with `UNCERTAIN`, so the client never loaded the script.

**Fix.** The proxy answers `NOSCRIPT` itself, as for [B706](706-evalsha-without-its-text.md). Since [B863](863-unknown-script-fails-transaction.md) it does so within a transaction too.

**What is left.** `OOM` still becomes `UNCERTAIN` on a detour. The node in between sends the token on without `FIRST`, so a copy of its attempt could run later, and it cannot promise that nothing was done.
`FIRST` needs each connection's tokens to rise, which those of several senders do not. `forward.TestAFirstAttemptOnADetourIsToldThatMemoryIsFull` shows it, and is marked as expected to fail.

**Test.** `forward.TestAScriptThatOnlyTheLeaderHasIsNotRun`.

**Cost.** None.
