# A review of merging and scrubbing

A model that wrote none of the code made this review. It found no lost data, no wrong answer and no node that would not start. It was short, and the last section says what it left out.

## What was found

A restore into a cluster that was merging said to wait for `tappet split`, which nobody had run. The message now names merging too.
The review missed a false alarm of scrubbing, which the audit found ([B511](bugs/511-a-frame-without-its-padding.md)).

## What was run

All runs were by hand, on real processes and three cores.

| Run | Result |
|---|---|
| Five nodes and 48 groups, with `merge-after 1s` and `scrub-every 1s`, under `bench --rate 600 --journeys 0.2` for 28 s. One node was away while others were killed four times. | It ended with 20 groups and a valid history. Scrubbing and digests raised no alarm. After a kill of every node, salvage, restore, a restart and a backup all worked. |
| The same, with 300 keys in each of 16 databases, a subscriber to 100 channels, and one node built with the race detector, whose plain address took pipelines | The history was valid, and no race was reported. `SCAN` and `MGET` gave the same answers after each kill, after salvage and restore, and after a restart. The subscriber heard all 100 channels. |
| Twelve backups in a row, begun once 30 of 60 groups were merging | Each had all 1,000 keys, and no group was retired meanwhile. |
| Seven restores of those into single nodes that were about to merge, or merging | Two ran at once. Four were refused until the handoffs paused. One stopped unfinished, and was resumed. All seven had every key, also after further merges. |

The first run's checks with `redis-cli` were void, because the script did not name the cluster. That is why there was a second.
In the second, no group had been retired when the load ended, and the review did not find out why it was slower. So its subscriber was checked before any retirement, and its salvage was of a cluster in the middle of retiring.

## Suspicions that reading put to rest

- Rewriting a small file might change a directory's home. The home goes by the directory, not by a file.
- A segment that is reused while it is reread might raise an alarm. Damage counts only if the log still has that number.
- A cluster of the last release might lose the groups that its operator chose. Decoding its map sets `min-groups`.
- The forwarder might end a request after a turn's delivery, and so hold it. Nothing after the delivery ends one.

## Not covered

- Only read: `recover` after a merge, `backup --partial` with stopped groups, upgraded clusters, and the repair of damaged files.
- Not tried: removing or replacing a node, feeds and old clients beside a merge; a rollback beside scrubbing; what a digest covers, and its cost for a large group.
- Not read: most changes for speed (reused memory, publishing, scripts' guards, log trimming), and those to links and vouching.
