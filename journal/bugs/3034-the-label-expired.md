# B3034: a bucket's rule on old objects took the label

A model that tested Tappet against the services that it relies on played a rule that expires objects far older than `archive-keep`. Only the label was that old. Without it nothing could be restored, the archive stopped, and setting `archive` again was refused.

**Cause.** The label was written once, and no command could write it back.

**Fix.** The sealer writes the label again before each folder's first manifest, so it is younger than the oldest object that the latest cut needs. Setting `archive` puts a lost label back if the place's last manifest has this cluster's signature, and the history then goes on.

| Option | Verdict |
|---|---|
| Write it again at each round of pruning. | With `archive-keep off` there is no such round, and a rule can still move the label to cold storage. |
| Keep a copy in each folder. | Every reader would need a second way to find it, and release 1.2 has none. |
| Put it back without an operator. | A missing label is how a node knows that its directory is not mounted. |

**Cost.** One more small write about every 100 s, and as many more versions in a bucket that keeps them.

**What is left.** If a label of release 1.2.0 has expired and its cluster is gone too, no command can restore from the place.

**Test.** `archiving.TestTheLabelIsKeptYoungAndCanBePutBack`.
