# B3227: `recover --backup` preferred a history that had been given up

**Who found it.** A model that tested the standby on real processes. It was never in a release.

**How it showed.** A site split and was backed up while its standby was cut off. It was replaced, rejoined, and served again. In a later recovery that backup replaced 30 of 100 sales, which the survivor had.

**Cause.** Copies were ordered by their tenures first. The promotion had given up the split, so the later history had the lower tenures.

**Fix.** Eras now come before tenures: between a backup and a log in either direction, and among backups. An archive counts as backups, so it follows. The eras are those of the groups' duties, which every backup already has.
A group that a split has founded has no duty, and so seems to be of era 0. A backup therefore beats a log by era only if its own file of that group has the later one.
By reading, a group that a recovery has refilled may have no duty either, and is then judged by tenures alone.

**Cost.** A node's inventory has two more fields.

**Test.** `TestALaterEraOutranksAHigherTenure` in [eras_test.go](../../internal/ops/backup/eras_test.go).
