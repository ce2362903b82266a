# B3843: pops can leave more in memory than they free

This bug is open.

**Who found it.** A model that tried to break [the giving back of any pop](../giving-back-any-pop.md), which caused it. No release has it.

**How it shows.** A node of 8 MiB was full with 276,000 lists of one item. After an `LPOP` of each it had no key and 18.2 MiB of data, and answered `OOM` for 118 s.

**Cause.** Each popped key leaves a trail of about 69 bytes for up to two minutes, so that an item which is given back undoes no deletion. Trails count as data, and a full node may still make them.

**Options, none of them built.** A full node could make no trail, but it would stay full, and a deleted list could come back there. Keys could share a few trails, but one key's deletion would then lose another's item.
We kept the fix that caused this, since the old bug lost jobs.

**Test.** Its script is marked in [reported_test.go](../../internal/lab/e2e/open/reported_test.go).
