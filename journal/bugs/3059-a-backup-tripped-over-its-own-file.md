# B3059: a backup found its own empty file, and blamed another writer

A model that tested Tappet against the services that it relies on had S3 refuse one group's data for a few seconds. The next try of that group ended the backup.

**Cause.** A file's name is taken with an empty object just before its upload ends. The writer deleted a group's earlier file only if that had been finished.

**Fix.** It notes that it has taken the name, and deletes the file before the next try. It does not delete after every failure, since the file could then be another backup's.

**Cost.** None.

**Test.** `backup.TestAGroupCanBeSavedAgainAfterItsUploadHasFailed`.
