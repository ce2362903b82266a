# B954: `import --prune` deleted a key that had just been written

**How it showed.** A model that read the importer suspected it. A seat was sold in the target while the source was asked about it, and the import deleted the sale and succeeded.

**Cause.** With `--prune` the deletion had no guard.

**Fix.** The key is watched before the source is asked. If it has changed, it stays and is listed.

**Test.** `imports.TestPruneSparesAKeyThatIsWrittenWhileItIsJudged`.

**Cost.** One more request for each such key. A failover at that moment also has the key listed, and the import must be run again.

**Other leads, by reading only.** A replica reports its master's evictions as deletions, so the import cannot tell them apart; the manual now says so.
A key that is evicted during the sweep has already been checked, and is not swept, but the error wrongly said that nothing had been deleted.
