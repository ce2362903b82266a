# Finding damage while memory still has the data

## The problem

With a bit flipped in one group's snapshot on three running nodes, every signal said that the group was whole. After the next restart it stopped for good,
although all five nodes had held sound data in memory until then. Nothing would have shown a replica whose state had drifted from the others' either.
Only the chosen options below were built. The others were rejected by argument.

## Files

| Option | Why, or why not |
|---|---|
| Fetch a damaged group from its leader, as a start does | It costs the replica its vote meanwhile, and fails for a single node, or when most copies are bad. |
| Rewrite the damaged block | The log in memory is trimmed, and is not kept by frame. |
| **Have each replica that needs the file take a checkpoint** | It adds no record and no rule of recovery. The file is then released like any other. |

A file that is discarded and reused while it is being read looks damaged. So damage counts only if the file is still in use afterwards, which the loop decides.
Reads bypass the page cache, which would hide the damage, and whose pages would keep the log from writing without a thread.

Three things needed more than that. A checkpoint saves nothing if no entry has been applied since the last, so a damaged snapshot forces a save.
An idle node wrote no frames, and so never deleted a released file. And a damaged spare file used to stay until its turn to be reused.

The file `starts` is covered only by a process that has read it. Reading it at every start broke `disk.TestNoOtherErrorIsTakenForABadSector`, and no start needs that file.

## States

| Option | Why, or why not |
|---|---|
| A running hash that each effect updates | Every write would pay, and would have to read the old value. Replicas also sweep at different times. |
| A hash of the log | It shows nothing about how the log was applied, or about memory. |
| **A hash of the snapshot at one entry** | A snapshot already leaves out expired keys and the layout of pages, and whatever is added to it later is covered. |

The request is a key on an entry's first stamp. So a follower pays two bytes' worth of reading for each entry, and no reader of effects has a new kind to know.
Each replica judges itself against a majority. Had the leader judged, a leader that was wrong would have named the four that were right.
An odd replica goes on serving, because a bug that is in most replicas would otherwise evict the sound one.

Retry records and spent tokens are left out. An earlier release's snapshot has them in another order or not at all, so an upgrade would have raised a false alarm.
After a cluster of `cd4e996` with three different `--log-bytes` was upgraded, all 21 replicas agreed.

## Cost

Three nodes and the generator shared two cores, at 8,000 requests a second. Each run of 20 s added 250,000 seats. A period of 5 s is 720 times the default's work.

| `scrub-every`, in the order run | CPU for each request | Write p99 |
|---|--:|--:|
| off | 119 µs | 55.8 ms, beside a build |
| 5s | 126 µs | 17.0 ms |
| off | 124 µs | 16.3 ms |
| 5s | 121 µs | 16.6 ms |

It was not measured at the peak, or with large groups. There a digest should cost what a checkpoint does, without the writing.

## Checks

`TestRandomRunsWithScrubbing` compares replicas three times a second and rots files under running nodes, amid every other fault. Any alarm fails it, and so does a start that finds damage which was said to be replaced.
`TestADivergedReplicaIsNamed` changes states behind the log's back. On real processes, one test harms every file of every node and then cuts the power, and another runs a build that applies one value wrongly.

In 1,600 random runs, 38,422 damaged files were replaced, and no alarm was false. One run, seed 567 at `2b0620f3`, did not settle because a handoff barely gained on its writes. That was B400, and the seed passes there with that fix alone.
