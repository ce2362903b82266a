# B102: `tappet dev` did not resume a directory whose founding was interrupted

**How it showed.** Found by an independent AI model that tested [B2](02-old-founder.md)'s last fix. dev was stopped 1.7 s into its first run. The next run on that directory failed with "already belongs to cluster".

**Cause.** dev noted that it had a cluster only once `init` had returned, which waits until every group commits. By then the nodes had long been founded, so the next run ran `init` on members.

**Fix.** `dev.json` is written before `init`, and says that the founding is under way. A run that finds it so asks the nodes, and runs `init` only if none belongs to a cluster.
Once a founding has been seen to end, dev never runs `init` there again, as before.

**Test.** `tools.TestDevResumesAnInterruptedFounding`.

**Cost.** `dev.json` has one more field while `init` runs. A directory that an earlier version left in this state is still refused; dev never announced it, so it can be deleted.

**Review.** An independent AI model resumed 96 of 96 interrupted foundings. It found that if dev alone was killed just as it began, its `init` lived on and founded the next run's nodes, which gave the old error once. That command now ends with dev, on Linux (`lab.TestACommandEndsWithTheProcessThatRanIt`, which fails without that).
