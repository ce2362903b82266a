# B52: a backup failed when two of five nodes fell silent

Found by an independent review of `8d8a9ea`.

**How it showed.** With two nodes paused, the other three served every group within 5 s, but the backup gave up.

**Cause.** After a call to a silent leader had timed out, it asked one node who leads. If that was silent too, it called the old leader
again, and two such calls used up its patience.

**Fix.** It asks five nodes at once, and believes the answer with the group's latest term. So a node that is cut off, and still names the old leader, does not mislead it either. A restore shares the code.

**Test.** `backups.TestABackupOutlastsASilentMinority`.

**Cost.** Five overviews for each retry, instead of one.

**Review.** An independent review read it for silent, cut-off and foreign nodes among the five, and found nothing.
