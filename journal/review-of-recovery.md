# A review of recovery, and of splitting unaided

A model that had written none of the code read `tappet recover`, the handoff's Pause, the policies that split groups, and `tappet upgrade finish`. It then tried them on real processes, on three cores.
It found [B330 to B337](bugs/330-reading-recovery.md), all in recovery, and fixed them. [recover.md](recover.md) has the times with 2M seats. Most trials below were run once or twice, from tests that were not kept.

## Trials

| Trial | Result |
|---|---|
| The command killed after 10 ms, then after a quarter more each time, until it was done | B334, and sound after the fix |
| Two runs at once, through different nodes, after the fix of B337 | Both succeeded |
| A survivor killed 150, 400 and 800 ms after the command began | The first two runs failed, one of them only after 30 s, and a second run succeeded. No key was lost |
| Both survivors rebooted, or started on copies of their directories | Recovered with no vouch |
| One survivor's log damaged or deleted, and the command run just after its restart | No key was lost. But 4 first runs of 10 failed, asking for more nodes, since that survivor had yet to hear who was up. It now waits up to 3 s for that, and 12 of 12 succeeded |
| Three of eight nodes lost at three moments while replicas moved to new nodes, under checked load | Valid histories, and the cluster settled |
| The lost nodes wiped and started under their names, before the recovery | They joined in it |
| The same, after group 0 was recovered and before the other groups were | B335 |
| Three of seven nodes lost at four moments of a split | B336 at the first. After the fix, each split finished, and all 16 databases were whole |
| Three of five lost at four moments of a split of 200,000 seats, under checked load | Valid histories, and the splits finished |
| A survivor that had missed a whole split | Sound if the new groups had survivors. Otherwise it now refuses (B331, found by reading) |
| A cell filled from a backup after a split, and then a split, backups and a salvage | All had the same 616 keys |
| Three zones, TLS and passwords, and a second recovery of the same cluster | Sound |
| The lost nodes paused, and woken beside a node that had been down throughout | They ended within about 0.2 s, and the reads had the new values |
| Two groups with 600,000 seats split unaided to 14 under checked load, while 22 nodes were killed in turn and 20 backups were taken | A valid history. The map then stood still for the 28 s that we watched. The backups differed by at most 111 keys, which is the load's own drift, so none lacked a range of slots |
| A cluster of `cd4e996` with 20 nodes and 60 groups, started on this build | No group was added or moving in 30 s |

## A wrong guess

We first reported that recovery skipped the slots of numbered databases, and commit "Keep recovery right across handoffs, databases and newcomers" says so. It did not: `kv.Slots` includes them, unlike `placement.Slots`.
The trial that was to prove it passed on the old code.

## What we saw and left

- A second run with `--accept-loss` also gives up a survivor that has gone down since the first. It prints that, but does not ask again.
- If the nodes that were only paused wake up, they are a majority until they hear from the cluster. That is the stated assumption.
- By reading: a hot train's old group is used again only for a group that is under three quarters of the size at which groups are divided. So where groups are larger than that, each new hot train adds one.

## Not tried

We did not try a recovery during the repair of a dead node, feeds beyond their existing tests, or hot trains that keep moving.
The Pause and `tappet upgrade finish` were only read, apart from the splits above, and we found no fault in them.
