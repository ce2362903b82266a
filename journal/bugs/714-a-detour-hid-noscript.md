# B714: a detour hid `NOSCRIPT`

**How it showed.** A model that tested clients kept the proxy from one leader. redis-py then released none of 20 locks.

**Cause.** A plain address answers any failure of a first attempt with `UNCERTAIN`, so the client never loaded the script.

**Fix.** The proxy answers `NOSCRIPT` itself, as for [B706](706-evalsha-without-its-text.md). Since [B863](863-unknown-script-fails-transaction.md) it does so within a transaction too.

`OOM` was hidden too. The node in between sent the token on without `FIRST`, so a copy of its attempt could run later, and it could not promise that nothing was done.
`FIRST` needs each connection's tokens to rise, which those of several senders do not. The forwarder now appends a rising token of its own to the ticket, and passes on both the mark and the leader's refusal.
To mark only the attempts whose tokens happen to rise would have needed no change to the protocol, but would fail under load.

**Test.** `forward.TestAScriptThatOnlyTheLeaderHasIsNotRun`, `forward.TestAFirstAttemptOnADetourIsToldThatMemoryIsFull`, `front.TestAForwardedFirstAttemptIsLetInOnceWhateverItsTokensAge` and `dispatch.TestAForwardedFirstAttemptIsInDoubtUnlessItCanBeMarked`.
On real processes, the Go client now gets `OOM` through the proxy as not done. It also sent 32,540 `INCR`s that way while nodes were killed, paused and cut off, and none ran twice.

**Cost.** A ticket ends in `+`, which says that the node takes this form. With a leader of release 1.0 the answer is still `UNCERTAIN`.
