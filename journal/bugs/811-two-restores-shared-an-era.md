# B811: two restores could share an era

**How it showed.** Found by a model that tested feeds and the ledger. A feed was declared while the clock was a day ahead. Two restores of its backup got the same era, so a ledger skipped two sales with no gap.

**Cause.** An era was the time or else the last one plus 1, which is the same in every branch of a history.

**Fix.** When the clock is behind, the step is a hash of the time, of up to 2^28. The core has no randomness, and the time itself would leave a restore only a few steps from one that was made just before. `FEED` does the same if the era is over a second ahead.

**Test.** `command.TestRestoresOfOneBackupNeverShareAnEra`. `TestNoPositionSurvivesARecovery` expected the faulty step of 1, and now requires a later era whose count begins anew.

**Cost.** An era that is ahead of the clock moves up to three days further ahead.
