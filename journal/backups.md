# Backups are reads, and restores are writes

## The problem

A backup must come from a serving cluster without stalling it, must not be stale, and must not tear a party. A restore
must not become a second way to found a cluster, or a way round the rules for disks that may be old.

## Options

| Backup | |
|---|---|
| Copy a node's directory | The files change meanwhile, a follower may be behind, and past nine nodes no node has every group |
| `SCAN` and `GET` | Needs nothing new, but reads a party's seats at different instants |
| **A read whose reply is the group's frozen state** | Freezing takes under 0.2 ms ([state layout](state-layout.md)), and a majority confirms it like any read. Chosen |

| Restore | |
|---|---|
| Found the cluster from the snapshots | Quick and exact, but a second path through the most delicate code, and the number of groups could not change |
| Public commands, with `PXAT` | Each command turns the deadline into log time by itself, so a party split between two could end a millisecond apart |
| **Ordinary writes, with expiries in the new group's log time** | Replica, engine and disk know nothing of it. Chosen |

Retry records cannot follow their keys into other groups, because they do not name them. Dropping them would let a retry
run again after a quick restore. So the restore ends by raising each group's watermark past every token in the backup.

We do not make one instant across groups. No command spans groups, and it would take stopping writes everywhere at once.
The cost: of two writes to different trains made during the backup, it may hold only the later.

## Numbers

Five nodes and 60 groups from `tappet dev`, loaded by `tappet bench`, on a 32-core machine that other work kept at a load
average of 25 to 39. Single runs of `tappet backup` and `tappet restore`.

| 2M seats, 189 MB | Backup | Restore |
|---|---|---|
| Idle cluster | 2.3 s | 3.2 s, with 0.4 s of verifying |
| At 150,000 operations a second | 2.9 s | |
| One node killed and another paused, both part of the way through | 12.4 s | 13.5 s |

In the last row, 10 s is the wait for the paused node. The keys and values of that backup, of a calm one, and of a backup
of the restored cluster had the same SHA-256.

At the peak no request failed. The write p99 of the three seconds of the backup was 13, 13 and 39 ms, against 10 to 39 ms
in the seconds before: the machine was too busy to show a small effect, so that is still to be measured on a quiet one.
