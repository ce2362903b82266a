# Checkpoints of changes

## The problem

Each checkpoint wrote a whole group. To keep that cheap, a node let its log grow to twice its data between two checkpoints of a group, and a start had to hold all of that log in memory.
A node that was nearly full had no room for that, so it wrote up to eight times its log. And a backup kept its groups frozen until it had copied them, while each page that changed took its memory twice.

## The options

`go test ./internal/core/kv -run '^$' -bench CheckpointBytes -benchtime 1x` plays 70 rounds on a million tickets, with as many in a slot as a node with 250 million has.
The table gives the bytes of checkpoints for each byte of log. Only the patches were written. The others were counted from the slots and pages that changed, with nothing for cleaning, which flatters them.

| Writes | A round's log, as a part of the data | Whole groups | Changed slots | Changed pages | Patches, with their whole snapshots |
|---|---|--:|--:|--:|--:|
| Uniform | 1/8 | 7.8 | 7.8 | 7.8 | **1.7** |
| | 1/32 | 31.2 | 31.2 | 29.2 | **2.0** |
| Zipf 1.0 | 1/8 | 7.8 | 7.8 | 7.7 | **0.7** |
| | 1/32 | 31.2 | 31.2 | 23.2 | **1.0** |
| New tickets, each written four times | 1/8 | 16.3 | 16.3 | 11.8 | **0.6** |
| | 1/32 | 39.7 | 39.7 | 17.6 | **1.0** |

**By slot or by page gains next to nothing,** even under Zipf's law. We had expected more. But keys are ordered by their hash, so the long tail of a round's writes touches every page.

We rejected these by reasoning.

| Option | Why not |
|---|---|
| An image and patches for each page, in segments with a manifest and a cleaner | It is what eviction needs, and its prototype wrote 0.8 to 2.7 times the log. But it is about four times the code, and collections and retry records would need a second mechanism. |
| Keep the long log, and read it in two passes at a start | It writes half the log, and needs no new format. But the disk holds three times the data, and a start replays twice the data however few keys were written. |
| Copy each group's entries to a file of its own | It writes a busy key as often as the log did. |
| A list of changed keys | Its memory grows with the writes, and removing its repeats would stall the apply. |
| A bit in each cell | A delete leaves no cell, and clearing the bits would write to every page. |

## The design

[spec/checkpoints.md](../spec/checkpoints.md) describes it. A checkpoint is a whole snapshot, or a patch to the checkpoint before. These were the choices within that.

- **Stripes of ranks mark the changes.** A table has eight for each record, and sets a bit. That is a byte a key at most, and an eighth of a needless record for each change. A delete needs no tombstone.
- **A large collection keeps its edits,** up to a quarter of its size. To mark the leaves of its tree would have written 2 KiB for each field.
- **A large value that a retry record shares is written again with all records.** A digest shows which records share a value, so a restart that made two copies would have raised a false alarm.
- **The cleaner is a whole snapshot from memory.** It reads no file, so it has no crash states of its own, and it is also how a damaged file is replaced.
- **The writer for release 1.1 is the one for whole snapshots.** So nothing is migrated, and nothing has to go later.

**What it costs.** A node with memory to spare and over 1 GiB of data used to write half its log under a heavy, uniform load. It now writes up to twice its log, and keeps an eighth of its data in log where it kept twice its data.

**For eviction,** a slot can already be read from the files alone, in order, which `kv.Merge` does. A cold read would need an index of offsets in each file, and fewer files in a chain.

## What went wrong

- **The first start applied one patch after another.** Each patch touched every page, so each page was rebuilt about 20 times. With 250 million tickets that took 354 s of CPU. Reading the files side by side takes 171 to 188.
- **A patch of 100 MB at full speed held up the log.** The slowest 0.1% of syncs took 29 ms, and 8 ms in a later run with pacing. Those runs had different loads and a shared disk, so that is weak evidence.
- **Snapshots are not the backend load's tail.** A busy node took seven a second, and we blamed them for syncs of 4 ms. A round now lasts about ten seconds in a rush. The slowest 1% of syncs took 3.5 to 4.3 ms before, and 3.6 to 3.9 after.
  A small program that timed syncs beside fresh files, truncations, renames and deletes could not tell those apart from the noise of the shared disk.

## Readers of frozen states

[Spilling](spilling.md) has since replaced what this section describes, and `kv.Merge` has gone with it.

A backup of a cluster that has had a write across slots freezes all groups at once. Uniform writes then copy every page within a minute, which a full node cannot hold.
So a node that has no room for its data twice *unloads* a state that it has frozen for a backup or a peer. It keeps a patch in memory, opens the group's files, and ends the frozen state. The reader gets the same bytes.

We first meant to write such a state to a temporary file. But that takes as long as the copying that it is to prevent.

Digests still read memory, since they are there to find a replica whose memory is wrong. The archive's bases and the export of moving slots do too. Each of those holds a few groups at most, and a group is divided at 1 GiB.

## Figures

**One node with 250 million tickets,** of 20 and 96 bytes, in 50 groups, with `--memory-bytes 49GiB` and `GOMEMLIMIT=57GiB`, which a machine of 64 GiB would give it. The kernel did not enforce a cap. These are single runs on a busy virtual machine.

```sh
valkey-benchmark -u "$URL" -r 250000000 -n 250000000 --sequential -P 200 -c 16 SET tickets:__rand_1st__ __rand_1st__xxx…   # 84 x
valkey-benchmark -u "$URL" -r 250000000 --rps 60000 -P 10 -c 20 --duration 50 SET …                                         # uniform writes
tappet bench backend "$URL" --rate 40000 --connections 1000 --trains 500 --phases --by-second                               # beside them
```

| | |
|---|---|
| Loading, on three cores | 64 GB written, of which about 31 were log. The directory then had 36 GB, with 3.8 of log. |
| A restart after `kill -9`, on twelve cores | 21, 24 and 25 s. The files may have been in the page cache. The first, slower reader took 158 s on three cores, from the disk. |
| Resident after it | 35.6 GB, or 142 bytes a ticket |
| The first 40 s of a backup that froze all groups, under both loads | 36.4 GB at most. We did not let it finish. |
| The write p99 meanwhile | **30 ms, where the target is 10.** The second in which all groups were frozen had 130 ms. The slowest 0.1% of turns took 12 ms on average, of which 6 were without a core. |
| The write p99 with checkpoints alone, before pacing, at 100,000 and 50,000 requests a second | 9 to 30 ms in most seconds and 203 ms overall, with 10% of steal time |

By that slope, the 415 million tickets that are 70% of 64 GiB take 55 GiB of the 57.6 that the node may have. **We have not run that size,** for want of disk.

**A rebuild.** Three nodes of five cores had 32 million tickets, which were 4.3 GB of a limit of 5 GiB, so they read their copies from files. One was wiped, and had them all again 16 s after its start. By that slope, 250 million take about two minutes.
It peaked at 4.7 GiB, and its peers at 5.8, with `GOMEMLIMIT=7GiB`. The writer beside it gave up after about 5 s, as it could not refresh its table of slots, so most of that was without load.

**The request path.** Five nodes on a quiet machine with 32 cores, in turns: `1bad7c6d`, and that with these changes alone, but for the second reader.

| | Before | After |
|---|---|---|
| `bench backend --cores-per-node 4 --rate 300000 --duration 20s`: CPU for a request, µs | 43.7, 42.0, 43.1 | 42.3, 42.6, 42.6 |
| Write p99, ms | 61, 44, 65 | 24, 37, 46 |
| Memory; disk, MB | 824 to 837; 180 | 735 to 775; 265 |
| `bench --driver lean --connections 5 --clients 200000 --cores-per-node 5 --groups 20 --rate 1200000 --duration 12s --check=false`: CPU, µs | 8.5, 8.2, 8.3 | 8.3, 8.5, 8.2 |
| Write p99, ms | 36, 22, 22 | 34, 30, 38 |
| Memory, MB | 1,072 to 1,103 | 911 to 1,006 |

That last p99 may be worse. In all six runs it comes from one stall of 65 to 78 ms in the eighth second, which we have not traced.

## The rest of a node's memory

Under the backend load a node had 830 MB resident, with a live heap of 66 MB and under 50 MB of data. **Nearly all of the rest is room for garbage,** which is twelve seconds of that, up to 512 MiB, since [each collection is a stall](stalls.md).
With many tickets, three quarters of the live heap was the log's tail.

| Cause | What we did |
|---|---|
| The first pages of each size stay on Go's heap, and each that was replaced became garbage. They were 43% of it. | They are used again. |
| Room was earned by the rate of the last second, so opening 10,000 connections earned all of it. | It is earned by the bytes of the last twelve. |
| The room was given back over minutes. | It is given back after 15 s without work. |
| Every replica kept a quarter to a sixteenth of its data in log, for followers that lag. | A single node keeps none, and a group lets go of it after 10 s at rest if nobody lags. |

One node with 5 million tickets now has 283 resident bytes a ticket just after loading, 183 after 20 s at rest, and 163 after a restart. It had [366 after loading and 277 after a restart](arena.md#figures), where Valkey had 169.

A busy node still takes the full room. To go lower it must make less garbage, of which the rest is in the overlay and the Raft library's messages.

## Tests

- The simulator reads back every patch that it saves, and compares that with the frozen state. Half of its machines also send their snapshots from files. `kv`'s model test does both after random commits.
- `sim/patches_test.go` kills and reboots a single node at each of 300 steps, from the end of the upgrade through patches, a whole snapshot and the old chain's deletion. It fills the disk, and damages or removes each file of a chain. Four planted bugs show that it can fail.
- `TestTheRoomForGarbageFollowsHowFastItIsMade` changed with its rule: a rush now needs twelve seconds to earn its room, and a burst is checked too.
