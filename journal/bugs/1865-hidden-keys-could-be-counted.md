# B1865. A user with limits could count the hidden keys of a tag

**Found by:** a model that [tested the new features](../trying-limits-and-moves.md) before their release.

**How it showed.** `CLUSTER COUNTKEYSINSLOT` gave the number, and so did the pages of `SCAN` with `COUNT 1`. Five scans of a user's 20 keys took 51 pages, and 6,239 once 2,500 hidden keys were added.

**Cause.** Limits were applied to the names in a reply, after it had been counted and cut.

**Fix.** The commands that count are refused, `INFO` lists no database, and a page ends by the user's own keys. [The journal](../least-privilege.md#counts-of-others-keys) has the options, and what still shows.

**Test:** `front.TestALimitedUserIsGivenNoCountOfKeys`, `front.TestALimitedUsersPagesDoNotDependOnHiddenKeys` and `plain.TestALimitedUserCountsNoHiddenKeysThroughAForwarder`.

**Cost.** Such a user has no `DBSIZE`, and one of its pages can go through 65,535 keys of each group.
