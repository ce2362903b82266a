# B92: a backup gave up at the second restart of a node

**How it showed.** Found by an independent AI model that tested the operator's tools. A group of 60 MB was copied over 20 Mbit/s. Its sender was restarted, and 24 s later the next one. The backup failed at once, and said so.

**Cause.** A group's 20 s of patience ran from its first failure, also while the next copy was going well.

**Fix.** An attempt costs at most 2.2 s of that patience, however long it ran. So the attempts are still bounded.

**Test.** `backup.TestACopyThatGoesWellSpendsNoPatience`.

**Cost.** If every attempt hangs until its own timeout, the command now makes about ten before it gives up. About as many restarts within one group's copy still end it.

**Review.** An independent AI model ran the original case, which passes. With every node silent, a backup was still trying after 130 s, where it used to fail after 35.
