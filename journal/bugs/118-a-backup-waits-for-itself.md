# B118: a backup gave up while it waited for its own copy

**How it showed.** Found by an independent AI model that tested the operator's tools. A node that is short of memory copies one group at a time. With 430 MiB in three groups and a link of 50 Mbit/s, `tappet backup` failed after 20 s, and said so.

**Cause.** The command copies three groups at once. The two that were refused kept asking, and each time spent some of their patience. [B92](92-a-backups-patience.md) had spared only the copy that runs.

**Fix.** A copy that is refused so waits until the backup's others have ended, and then runs alone.

**Test.** `backup.TestACopyWaitsItsTurnAtANodeThatIsShortOfMemory`. The reproducing script now saves its backup.

**Review.** An independent AI model found that it still waited for itself after a broken connection. The node kept the abandoned copy for 10 s, so two such faults used up the patience.
A new try now names those that it gives up (`backup.TestACopyThatBrokeOffTakesUpNoRoom`), and that script saves its backup too.

**Cost.** While such a copy runs, the backup reads from no other node. A second backup at the same time can still fail in this way, and says so.
