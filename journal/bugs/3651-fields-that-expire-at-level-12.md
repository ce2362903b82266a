# B3651: a restore closed a cluster that could not store its fields

**Who found it.** Two models, which tested earlier fixes and the operator's tools.

**How it showed.** A backup had a hash whose fields expire, and the new cluster was at format level 12. The restore closed it, and then failed.

**Cause.** Only the groups looked at the level, when the fields arrived.

**Fix.** If the backup is of a later level than the cluster, the command first looks for such a hash, and refuses with nothing changed.

**Cost.** One more pass over the backup, in that case only.

**Test.** `backup.TestFieldsAreRestoredWithTheTimeThatTheyHadLeft`.
