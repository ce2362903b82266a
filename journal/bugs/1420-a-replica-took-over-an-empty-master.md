# B1420: an import from a replica deleted the last copies of sales

**How it showed.** Found by a model that tested the fixes to the importer. A replica's master restarted empty during `import --replace --prune`, and the target lost its copies.

**Cause.** The import noticed a restart by the source's `run_id` and by its broken connections. A replica keeps both when it takes over a new master's keys.

**Fix.** A server's *origin* now includes its master's replication id. Every survey compares it, and so does every question to a replica, since `--replace` would otherwise write older values before the next survey.

**Test.** `imports.TestAReplicaThatTakesOverOlderKeysHarmsNoCopy`.

**Cost.** Each question to a replica is followed by `INFO replication`. An import from a replica also fails if the master fails over and loses nothing, and must then be run again.
