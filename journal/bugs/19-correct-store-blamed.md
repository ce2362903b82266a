# B19: a correct store was called invalid

Found by an independent review of `8d8a9ea`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A file whose recorder died had a read of a write that was still in flight. Following said so, and advised to check it as a file, which said invalid | Only following heeded watermarks | A file that has watermarks but not the last is blamed only for what lies before its latest, as a stream is. Of several files, the least complete decides | `check.TestAFileWhoseRecorderDiedIsBlamedOnlyForWhatIsBeforeItsWatermark`, `check.TestAStreamThatStopsIsNotBlamedForWhatWasInFlight` |
| An encoder that writes every field put `"saw":null` in a step that sets | The format said both that a null is a field left out, and that it is an absent key | Either reading can give a wrong verdict, so it exits 2, except in a plain `get`. `"saw":[null]` says absent | `check.TestATransactionThatCouldBeMisreadIsRefused` |
| One sound Redis under `bench` showed torn parties | The script gave each seat its own `PX`, and Redis read its clock for each | One deadline for the party | `bench.TestOneSoundRedisIsNotBlamedForTornParties` |

**Cost.** A recorder that writes watermarks must write the last, or a fault after its latest is inconclusive. An older history with `"saw":null` in a
writing step is refused, with an error that says what to write. `bench` needs Redis 5, for a script that writes after it has read the clock.

**Review.** An independent review checked our own recorders against the new rule. The one in the tests on real processes wrote no last watermark, so a late fault would have been only inconclusive; it does now. The test of Redis again fails in CI if Redis is missing.
