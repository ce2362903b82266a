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
| **Ordinary writes, with expiries in the new group's log time** | Raft, engine and disk know nothing of it. Chosen |

Retry records cannot follow their keys into other groups, because they do not name them. Dropping them would let a retry
run again after a quick restore. So the restore ends by closing, in each group, the [spans of time](retries.md) in which the backup's tokens were made.

We do not make one instant across groups. No command spans groups, and it would take stopping writes everywhere at once.
The cost: of two writes to different trains made during the backup, it may hold only the later.

## Closing the cluster

The first restore left it to the operator to keep clients away, and to start afresh after a failure. An independent review showed what
that costs. A million holds of different lengths, 95 MiB, stopped it under `--memory-bytes 100MiB`, because each length took a
token and each token a retry record. The cluster then said that it was ready, and served with most seats free. Our one test had
restored to the end every time, with few lengths of hold.

| Where "closed" lives | |
|---|---|
| A flag in the map | One write, but it reaches nodes by gossip, so a leader with an old map serves. It does not stop a late write either |
| A flag of `init` | No moment of being open and empty. But an operator who forgets it has no protection, so the next row is needed anyway |
| **In each group's state, changed by its own log** | Snapshots, new leaders and moves carry it with no code of their own. The check for emptiness and the closing are one entry. Chosen |

A restore's commands name their backup, and run only in a group that is closed for that backup. That replaced the tokens: while the group
is closed a repeat does the same again, and afterwards it does nothing. Holds count from the group's closing, so a repeat
gives them the same end too, even from a later run. A group is closed once in its life. Otherwise a late `Close` could shut a group that clients had
emptied, and the late writes behind it would bring released seats back.

Groups cannot close or open at one instant, and need not: all are closed before any is filled, and all are full before any opens.
Group 1 closes first, which settles a race between two backups before the loser has changed anything. It opens last, so one read of it tells
a later run whether there is anything left to do. It also keeps the number of files that are in. We could have written everything again instead, and
that would be as correct, but a restore that is stopped more often than it takes would never end.

**There is no calling it off.** If a client writes between the check and the closing, some groups are left closed. Opening them again
needs a second decision in group 1, and attempt numbers against a late `Close` or a late cancellation. All that would save is a cluster
that was empty a moment before, so the command says what happened, and can be run again once the key is gone.

What we got wrong on the way:

- Dropping the tokens nearly opened a hole. A backup knew the tokens to refuse by the newest that had *run*, and in a restored cluster those had been
  the restore's own. Without them, a backup of a restored cluster forgot the first cluster's tokens. It now takes all that a group refuses.
- Refusing to copy a closed group is not enough. A slow backup can copy some groups before a restore and the rest after it. So a backup
  compares which restore each of its groups has been through.
- A restore named its cluster in each request, and a backup did not. One that was held up while another cluster was founded at the same addresses
  finished with groups of both. Checking the request would mend that, but leave nothing to verify. So the node also begins each file with
  its cluster's name, and the one reader that taking, verifying and restoring share compares it with the manifest. Format 1 is still read, and cannot be checked.
- Killing the command at random, we hit the moment after its last step. The next run said only that the cluster had keys, which reads as a failure
  and invites wiping it. It now says that the restore has finished. It still exits 1, or someone who meant to roll back would think that they had.

The million holds now go into one node whose limit is 4 KiB above their size: `go test ./internal/lab/e2e/... -run NoMoreMemory`.

## Numbers

These are from before groups were closed. Five nodes and 60 groups from `tappet dev`, loaded by `tappet bench`, on a 32-core machine that other work kept at a load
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
