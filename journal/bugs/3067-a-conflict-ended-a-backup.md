# B3067: one answer that asks for another try ended a backup

A model that tested Tappet against the services that it relies on gave Amazon's 409 `ConditionalRequestConflict` to a backup's last write.

**Cause.** Neither minio-go nor we tried that again.

**Fix.** `Create` does, as often as the library tries other errors, and with [the same id](3063-a-lost-answer-ended-a-backup.md).

**Cost.** None.

**Test.** `place.TestABucketBehindAFaultyGateway`.
