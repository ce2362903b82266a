# B3406: a backup of an import's source was taken for a replica

A model that tried to break the fix of [B3070](3070-an-import-missed-a-failover.md) ran `valkey-cli --rdb` on the source of a follower. The import then refused to finish, since a replica had left. No release had this.

**Cause.** A master lists such a program among its replicas.

**Fix.** It is listed with the port 0, where nobody could reach it as a master, so the import passes over it.

**Cost.** None.

**Test.** `importer.TestOnlyAReplicaThatCouldTakeOverIsNoted`.
