# B3075: an import missed a steady writer

**How it showed.** A model that tested moving in left a job queue in use twenty times a second, at a source with eight databases. The switch exited 0.

**Cause.** The source does not say which database a named key is in. A key might expire once in each, so it counted as written only once it had been named more often than there are databases.

**Fix.** A key is allowed one name for each database in which the import has seen it with an expiry, and at least one. To watch such keys in every database would have needed more ACL rules of every follower.
To take any second name for a write would have kept an import waiting for as long as equal keys expire in several databases.

**Tests.** `importer.TestAKeyHasAWriterOnceItIsNamedMoreOftenThanItsExpiriesExplain`. `imports.TestAWriterIsNoticedEvenIfItsKeyEndsUpTheSame` now has sixteen databases.
