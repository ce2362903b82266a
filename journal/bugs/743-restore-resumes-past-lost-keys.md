# B743. A restore that resumed after `recover` skipped keys

**Found by:** a model that tested the operator's tools.

**How it showed.** It said that it had restored 40,000 keys, and about 11,500 were missing.

**Cause.** Only group 1 recorded the progress, and `recover` could roll any other group back behind it.

**Fix.** Every group records that it has its share, and forgets that when it is founded again. A restore fills such groups from the first file, and looks again before it opens any. Resetting the count to 0 would not do, since a run that is still under way would raise it again. So the count has a round number above it.

**Test:** `TestAGroupThatIsRecoveredDuringARestoreIsFilledAgain`.

**Cost.** A restore makes two more requests of each group.
