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
A hash with fields that expire was left out at first, since its copy would have kept them for ever. [field-expiry.md](field-expiry.md) says how it is copied now.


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

## Making it faster

The aim was 200,000 keys a second. It was not reached on three cores, and [the next section](#on-eighteen-cores) goes on with more.

`go test ./internal/lab/e2e/imports -run xxx -bench Import -benchtime 1x` then imported 500,000 keys, and compared them. The Valkey, the importer and the nodes shared three cores of a machine whose other cores were busy, so the same build varied by a quarter. Each row is one run.
The times are CPU for one key, over both passes and the sweep.

| Keys, and nodes | Build | Keys a second | Importer | Source | All nodes |
|---|---|---|---|---|---|
| Strings of 64 bytes, one node | 1.1.0 | 7,900 | 169 µs | 49 µs | 68 µs |
| | Bundles, and 4,096 goroutines | 23,900 and 19,900 | 72 and 86 | 11 and 12 | 29 and 34 |
| | Bulks | 41,900 and 32,300 | 24 and 26 | 10 and 11 | 23 and 26 |
| Hashes of three fields, one node | 1.1.0 | 3,800 | 253 | 86 | 114 |
| | Bundles | 11,700 | 137 | 27 | 64 |
| | Bulks | 14,900 | 51 | 28 | 62 |
| Strings, five nodes | Bundles | 12,900 | 87 | 12 | 121 |
| | Bulks | 19,700 | 24 | 9 | 84 |
| Hashes, five nodes | Bundles | 7,100 | 146 | 29 | 222 |
| | Bulks | 10,000 | 49 | 28 | 174 |

*Bundles* ("Let an import follow its source, and add tappet export", d1e409f6) send all the questions that have gathered with one `INFO replication`, where each had its own. They also read a string of up to 512 bytes without weighing it first, and allow 1 MiB of unanswered writes.
We guessed that more goroutines would then be enough. But each key woke a goroutine five times or more, on any core, and its stack had left the cache by then.

*Bulks* ("Take small keys through each step of an import together", 8df512ea) take 256 keys through each step on one goroutine. They share the code that reads and writes a key with the jobs, which still get every key that is large, changes or differs.
A source with under 32 MiB to spare, and an import with `--rate`, use no bulks.

## On eighteen cores

With cores to spare, the source's one thread was the limit. It was busy for 88% of the two passes, while the importer used under two cores. `valkey-benchmark -P 1000` gave its floor on this Xeon:
0.94 µs for `PTTL`, 1.34 for `GETRANGE`, and 0.28 for each key of a `SCAN`. So 200,000 keys a second leaves room for four commands a key, and only fewer commands can help.

These runs had a Valkey 9.1.0, the importer and five nodes with 20 groups on 18 cores. The benchmark above now runs the same cases, with a million keys. Each figure is one run.
*Copying* is the first pass. *In all* includes the comparison and the listing of the target. The rates are thousands of keys a second.

| Keys | Build | Copying | In all | Source, µs a key |
|---|---|--:|--:|--:|
| Strings | Before, under a profiler | 182 | 78 | 8.8 |
| | A second `SCAN`, and the target listed in eight ranges | 238 | 116 | 6.4 |
| | And 32 bulks at a time, for 16 | 263, 263, 250 | 138, 138, 138 | 6.1 |
| | And 2 MiB of unanswered writes, for 1, which was not kept | 244 | 128 | 6.5 |
| Hashes of three fields | Before | 94 | 44 | 18.3 |
| | No `HLEN`, and the eight ranges | 122 | 59 | 13.8 |
| | And 32 bulks, with the 2 MiB | 104 | 53 | 17.5 |
| Half strings, half small collections | Before | 135 | 59 | 12.2 |
| | After | 147, 164 | 80, 82 | 10.4 |
| The same, from a cluster of three masters | Before | 117 | 49 | |
| | After | 205 | 130 | |
| The same, from one server with `--io-threads 4` | After | 129 | 67 | |

- **A second `SCAN` with `TYPE string`** names a page's strings, and spares each its `TYPE`. It is only a hint: a key that has changed its type gets an error, and goes to a job. To guess that a key is a string would cost nothing, but each wrong guess would show among the source's errors.
- **A collection is weighed in one command.** `HLEN` only kept `MEMORY USAGE SAMPLES 0` from going through a huge key. `SAMPLES 2000` does that too, and is exact for any key that is light enough for a bulk.
- **The target's listing** waited for each page in turn, which took 2.8 s for a million keys. In eight ranges it takes 0.6 s.
- **Up to four masters of a cluster** are read side by side. They used to be read in turn, so a cluster was no faster than one server.

We guessed that the source's I/O threads would help, and they did not. Beside `tappet bench --rate 3000`, others' write p99 was 12.5 ms during the old import and 11.1 ms during the new, in one run of 4 s each.

**So the aim is met for copying strings, or mixed keys from a cluster. It is not met for collections from one server, or if the comparison is counted.** A hash still takes six commands in the first pass, and five in the second. Each that is left has a reason:

| Way to send fewer | Why not |
|---|---|
| `MGET`, or no weighing | Nothing bounds the reply, which is how [B796](bugs/796-an-import-made-its-source-evict.md) made a source evict |
| One `PTTL` for two | A hold that is sold between the commands would arrive as a hold that never ends |
| No `HPTTL` while `INFO` counts no expiring field | The count is of another instant than the page, so it has the same flaw |
| Compare the target with the ledger, and read the source once | The comparison would no longer check the reading |
| `DUMP`, or posing as a replica | [See above](#how-to-read-the-source). This is the one way to go much faster |
