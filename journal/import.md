# Importing a running Redis

## The problem

Someone who moves to Tappet has data in a Redis that is still serving, and perhaps a target that serves too. A copy must be provably right, and must never undo a sale.

## How to read the source

| Option | Verdict |
|---|---|
| Pose as a replica, and parse the dump | Not built. It gives a snapshot and then every change. But hosted servers forbid it, it forks the source, and the dump's format changes with each release and differs between Redis and Valkey |
| `DUMP` each key | Not built. It has the same formats, and a huge key blocks the source |
| `SCAN`, and ordinary reads a page at a time | Chosen. It needs only a reader's rights. The target takes the same commands, so one reader serves both to copy and to compare. The price is that it is no snapshot |

## Whose write wins

The first design compared the two sides and overwrote the target wherever they differed. That would free a seat which the target had sold between the two passes.
So the import remembers a digest of what it wrote, and overwrites only that, under a watch. Any other difference is listed, and needs `--replace`.
The first pass needs no read of the target, because it writes with `NX` or `RENAMENX`.

A collection is built under a name of its own in the same slot, with a short expiry, and then renamed. So no client sees half of it, and an import that was killed needs no file to start again.

An expiry travels as a length, and is counted from when the source's reply arrived. So no clock matters, and a hold cannot end early.

A stream's entry can be pending after it has been deleted, and only an entry that exists can be claimed. The import adds a stand-in, claims it, and removes it.
A hash with fields that expire is left out, since its copy would keep them for ever.


## Figures

A Valkey 9.1 had 2,000,005 keys in 1 GB. Half were strings, a tenth each were small hashes, sets, sorted sets, lists and streams, and one of each of those five had 200,000 elements.
Two thirds had binary names, a seventh expired, and 20,000 streams had a group with a pending entry. The source, the importer and three nodes shared three cores, which were full.

| | |
|---|---|
| Copying; comparing; all, with the list of the target's keys | 125 s; 90 s; 222 s |
| The importer's processor time, and its peak memory | 204 s, and 500 MiB |
| A separate Python script, which read each key whole from the source and through the proxy | No key differed. Expiries were 0 to 68 ms later |

The importer has a goroutine for each key on its way, which keeps the code simple. Its profile is led by the scheduler, so reading many keys in one step is where to make it faster.

Unanswered writes are bounded at 256 KiB, so a slow target slows the import. Beside `tappet bench --rate 3000` on five nodes, again all on three cores, one run each:

| | Keys a second | Others' writes: p50; p99 |
|---|---|---|
| No import | | 1.9; 18 ms |
| An import | 9,700 | 8.8; 32 ms |
| With `--rate 2000` | 2,000 | 3.6; 18 ms |

A run against a source under constant writes showed a flaw. A list that never held still was reported, but its copy stayed, although its pages had been read at different times. That copy is now removed.
After the writers had stopped, an import with `--replace --prune` wrote 275 keys of 41,193, and the script found no difference.

Every history was valid. Releases before Redis 7 have no counters in their streams. The import allows for that, but was not run against one.

The tests' first run hung for ten minutes. The fault was theirs: a blank line in a script became an empty command, which no server answers.
