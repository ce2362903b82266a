# Writing the continuous archive

**The problem.** A deploy that deletes tickets is obeyed by every replica, and the night's backup lacks the day's sales. To undo it, an operator needs the state of any second.
[Marks](marks.md) could already cut all the logs at one state. What was missing was to get the logs out of the cluster, within 2 s, without the store ever waiting for the place where they go.
[spec/archive.md](../spec/archive.md) has the format and the rules. This page says why they are so.

## The decisions

All of these options were weighed by reasoning alone, unless a figure is given.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How do entries leave a group? | The archive copies them from the log in memory, four times a second. | A hook where entries are applied would be on every request's path, and would need its own queue on each follower for the sake of elections. The log is that queue already. With the archive off, all that remains is one comparison for each group and tick. |
| Where do pieces wait? | In memory, compressed, up to an eighth of the limit on data. | The study had a spool on disk. That outlasts a restart, but competes with the log for a disk that may be full, and needs its own recovery. Followers keep what the archive lacks, so a leader's restart loses nothing anyway. The price is a shorter outage without a gap. |
| Who talks to whom? | The leader of group 0 polls every node. One message carries the mark, and its answer the stored objects. | Sending each mark to each group's leader needs to know the leaders, which is late just when it matters. Finding pieces by listing the place costs a listing a second, and trusts whatever is there. |
| What is a gap? | Any time for which no cut is recent enough. | Records of lost entries would have missed the other cause: while group 0 or any group is stopped, no cut is made, and a restore would silently be minutes stale. |
| How is a cut dated? | By two times, between which it was made. | With only the time of issue, a group that got its mark late would bring later writes into the cut, such as the very deletes that are to be undone. |
| How do marks stay above those that a recovery has lost? | Each history has its own range of 2³² marks. | Asking every group for its highest mark misses those that are only in a letter on its way. |
| What does pruning delete? | Whole folders of 100 manifests. | Deleting by each manifest's list leaves behind what was stored and never listed, as after any crash. |
| When may a merged group go? | Once its cut is stored, or a minute after that is sealed. | Waiting for the archive alone would let a bucket that is down keep groups for ever. Only the sealing is needed for whole cuts. |

A new group needs no base, since its log begins with an empty state. Otherwise every split would have passed over the cuts that came before the new group's first base.

## What we got wrong

- **Cuts were first read from the log of group 0.** The simulator restarted that group's leader, which won again with a log that began at its last checkpoint, and nine cuts were lost. We added the last 24 dates to each record.
  On real processes, a newcomer then took over group 0 during an outage of the place, and 55 cuts were lost although every entry was there. Now group 0 keeps an hour of cuts in its state.
- **Only leaders shipped entries.** We saw that a leader which has just restarted has few, so any replica now fills a hole. That still missed a group which a split had added during an outage: it had no base, so nothing counted as a hole.
- **Each replica had an equal share of the room for kept entries.** A planted bug showed that a group which writes more than its share between two visits is never archived at all. With 60 groups, a burst of a few megabytes was enough for that. Three quarters of the room are now common.
- **A piece was closed every second, whatever was waiting.** A place that takes longer than that for each would have fallen ever further behind. Now a piece grows to 4 MiB while an earlier one waits.
- **We took SeaweedFS's pause for the cost of a conditional write.** Any second write to a new bucket waits 13 s for its volumes. The tests now sit that out first.

## What it costs

These runs had three cores, shared by the nodes and the load, on a machine that others kept busy. The archive was an encrypted directory. Each pair ran in turn, for 20 s:

```sh
tappet dev --groups 20    # or --nodes 1 --groups 4
tappet bench 127.0.0.1:7001 --driver lean --tokens --rate 150000 --seats 500000 --duration 20s --check=false
```

| Load | CPU for an operation, off | on | Write p99, off | on | Most behind |
|---|---|---|---|---|--:|
| Five nodes, 150,000 a second | 14.7, 14.5, 14.3 µs | 14.6, 14.8, 14.7 µs | 12.9, 22.0, 50.4 ms | 28.5, 23.6, 20.2 ms | 1.47 s |
| Five nodes, 20,000 a second | 102, 104, 104 µs | 101, 100, 107 µs | 42.8, 5.7, 5.6 ms | 5.4, 5.2, 7.4 ms | 1.50 s |
| One node, 150,000 a second | 4.7, 5.0, 5.0 µs | 5.1, 5.4, 5.6 µs | 99.8, 6.5, 4.2 ms | 6.0, 6.2, 5.2 ms | 1.48 s |

Five nodes fill three cores, so their CPU says little. A profile of them at the peak gave 1.9% to collecting and sealing pieces, nearly all of it to zstd.
The single node had a core to spare, and also wrote a base of each group. It paid 0.4 to 0.6 µs an operation, which is 3 to 4% of what five nodes spend, and 8 to 12% of its own.
Those runs could not show the cost in p99, since the ones without an archive differ from each other by far more than 1 ms.

So we ran the peak on a quiet machine of 32 cores (AMD EPYC), with five for each node. Each row is a run without an archive, and then one with it. The archive was encrypted, and shared one disk with all five logs.

```sh
go test ./internal/lab/e2e/archiving -run xxx -bench ArchiveCost -benchtime 1x -v -pairs 4 -cores 5 -duration 15s
```

| CPU for an operation, off; on | Write p99, off; on | Read p99, off; on | Most behind |
|---|---|---|--:|
| 39.6; 39.6 µs | 5.3; 5.6 ms | 3.7; 4.0 ms | 1.50 s |
| 38.0; 38.1 µs | 5.0; 5.6 ms | 3.7; 3.9 ms | 1.50 s |
| 38.2; 38.8 µs | 5.3; 6.1 ms | 3.9; 3.8 ms | 1.51 s |
| 38.6; 39.4 µs | 5.2; 6.7 ms | 3.4; 4.6 ms | 1.51 s |

The archive cost 0.1 to 2.1% of CPU, against a target of 5%. It added 0.3, 0.6, 0.9 and 1.5 ms to the write p99, so **the target of 1 ms holds on average, and was missed in one pair of four.**
A profile gave the archive 1.2% of the nodes' CPU, of which the engine's thread had 0.04%. Most is zstd, which runs for about 7 ms at a stretch on each node, once a second. That and the syncs on the shared disk are the likely causes of the rise, but we did not tell them apart.

So the compression now gives way after every 32 KiB, [as a checkpoint does](idle-threads-send.md). The builds before and after that took turns on another EPYC, with two pairs in each turn. Each figure is one pair's difference.

| | Rise in the write p99, ms | Rise in CPU, % | Steal time in the three turns, % |
|---|---|---|---|
| Before, `233c9953` | 1.9, 0.3, -0.7, 0.6, -1.6, 0.2 | 1.1, -0.6, 0.2, 1.3, 1.2, 0.5 | 2.5, 0.1, 1.6 |
| After, `464a2ea3` | -0.2, 0.1, 0.0, 1.3, 0.1, 0.2 | 0.3, 1.9, 1.6, 3.3, 0.8, -0.9 | 0.7, 0.6, 0.3 |

The archive was at most 1.51 s behind in all of them. With the change, five pairs of six are within 0.2 ms and the mean is 0.25, but one is still over 1 ms.
**The change's own gain is not shown,** since the runs before it differ by more than that. Runs without an archive had p99s from 4.1 to 7.3 ms.

A run at the peak left 56 MB of pieces, with its 500,000 seats. In one run, an idle node of five used 4.5% of a core with the archive, and 2.7% without.

## What was checked

The simulator runs the shipped decisions, and reads every listed cut from the stored objects. In 400 random runs it read 9,009 cuts, with 1,099 loans settled, 165 slots cut in a handoff and 132 groups retired.
In 400 more the place came and went, and it read 6,430 cuts, with 1,401 bases and 57 manifests that were written twice. None was torn or misdated. Five planted bugs each break one rule, and each is caught.

## What is left

- The Go client and the forwarder [carry no marks](marks.md#what-is-left).
- A clone that starts while its original is silent takes the archive over, and the original then gives it up ([B1950](bugs/1950-a-clone-took-over-the-archive.md)).
- The signing key is in the map, so every node's disk has it.
