# B714: a detour hid `NOSCRIPT`

**How it showed.** A model that tested clients kept the proxy from one leader. redis-py then released none of 20 locks.

**Cause.** A plain address answers any failure of a first attempt with `UNCERTAIN`, so the client never loaded the script.

**Fix.** The proxy answers `NOSCRIPT` itself, as for [B706](706-evalsha-without-its-text.md). An unknown script in a transaction, and `OOM`, still become `UNCERTAIN` on a detour.

**Test.** `forward.TestAScriptThatOnlyTheLeaderHasIsNotRun`.

**Cost.** None.
