# Hash fields that expire

A Valkey 9 user keeps a train as one hash, with a field for each seat that expires. Tappet had no such fields, and the import left those hashes out, sold seats included.
A field must expire in log time, late and never early. A hash of thousands of fields must be fast, and a hash with no such field must pay nothing.

## When a field is gone

Only the last of these was built, so the others have no figures.

| Option | Verdict |
|---|---|
| A field exists until the leader logs its removal | Reads would need no change. But a party's seats would go one at a time, and a million holds that end together would be seen for minutes. |
| A request that meets an expired field first removes it | Reads would become writes. A request that meets more than it may remove would have to wait, or see some. |
| Each replica sweeps by itself, as it does with keys | Snapshots, patches and digests would all have to filter elements, and feeds would still need the leader. |
| Readers pass over a field that has **lapsed**, and the leader **reaps** it later | Chosen. No answer about a hash depends on how far reaping has got. [kv/fields.go](../internal/core/kv/fields.go) owns the rule. |

A hash takes the stored type `TimedHash` when a field first gets a deadline. The type's three bits had room, so other hashes have no more bytes, and cost a few comparisons.
Each deadline is two more elements of the same tree: one by the field's name, and one in order of time. So `HLEN` is three ranks, and snapshots, patches and the overlay needed no new form.
One effect, `Deadline`, stands for the two or three edits that this takes. Release 1.1 refuses that effect and the type, and so they wait for format level 12.

`SCAN`, `KEYS` and `DBSIZE` still count a hash whose fields have all lapsed, until it is reaped. Valkey does the same, and its `HLEN` and `EXISTS` lag too.

## Between log times

| Journey | How a deadline travels |
|---|---|
| A split or a merge | Deadlines are stored by a clock of the slot, and the Take moves that. To rewrite each would stall the taker for a microsecond a field, and a clock in each hash would do so for each hash. The clock also keeps what it last read, or rounding could revive a field for a millisecond. |
| A loan | As a length, like a key's expiry. The lender first reaps the hash, so that it stores just what the home sees. Otherwise the home's `HSET` of a free seat would inherit the deadline of the last hold. No field lapses while the Return is applied, or the hash could vanish under the home's write. |
| A restore | As a length, with its field, in one step. |
| The import, the export and `restore --match` | As a length, measured as the write is sent. Such a field is left out of its key's digest, and compared by itself, since it may have gone on one side only. |
| A standby site, and the archive | They repeat the log, with its time. |

## Beside Valkey 9.1.0

`valkey-benchmark --threads 2 -c 50 -P 32` ran against `tappet dev --nodes 1 --groups 1` on six cores, and Valkey with `appendfsync always` on four, in turn and twice each.
The figures are thousands of commands a second. The tool's timer is coarse for such short runs, and other work shared the disk.

| Command | Hashes | Tappet | Valkey |
|---|---|---|---|
| `HSET` | 100,000 of one field, which never expires | 200 and 177 | 317 and 266 |
| `HSETEX EX 600` | 100,000 of one field | 76 and 89 | 145 and 177 |
| `HGET` | those | 399 and 363 | 500 and 499 |
| `HSET` | one of 5,000 fields, which never expire | 228 and 266 | 320 and 266 |
| `HSETEX EX 600` | one of 5,000 fields | 55 and 57 | 177 and 160 |
| `HGET` | that one | 333 and 333 | 798 and 798 |
| `HSETEX FNX PX 50` | one of 5,000 fields, which keep lapsing | 47 and 53 | 266 and 266 |
| `HGETALL`, with no pipeline, once | 5,000 fields that expire | 0.99 | 0.57 |

So one train takes about 50,000 holds a second, which is a third to a fifth of Valkey's rate. That gap is open. A new deadline is three edits of the tree beside the field's own,
first in the overlay and then in the state. In a profile of `BenchmarkFields`, a fifth of the time went to applying those edits, and 15% to asking whether the hash still had a field. A draft now asks that once.
Hashes with no expiring field were not timed before and after the change.

Of the 207 tests in Valkey's `tests/unit/hashexpire.tcl` that an external Valkey passes, Tappet passes 171.

| The other 36 need | Tests |
|---|---|
| Keyspace notifications | 14 |
| `CONFIG RESETSTAT` or `CONFIG SET` | 13 |
| `expired_fields`, `keys_with_volatile_items` or a count of keys in `INFO` | 7 |
| The encoding `listpack` | 1 |
| A read to miss a field 10 ms after its end. An idle group logs time only every 25 ms, for keys too | 1 |

Most of those 36 also check what happens to the fields. So we ran a copy of the file in which the lines about notifications, `RESETSTAT`, `INFO` and the encoding do nothing, and keys are counted with `KEYS`. Tappet passes 203 of the 207 there.
One of the other four is the last row above. The rest need `DUMP`, the replication stream and `import-mode`. The file was that of release 9.1.0, run against `tappet dev --nodes 1 --proxy`:

```sh
tclsh tests/test_helper.tcl --host 127.0.0.1 --port 6379 --single unit/hashexpire --durable --singledb --ignore-encoding --ignore-digest --tags "-needs:debug -needs:repl"
```

With the file unchanged, that command gets through only 79, since one `CONFIG SET` outside any test ends the largest block.

## What went wrong

- The test that runs every form in one group and across several found that a borrowed copy begins empty, and so looked like a hash whose fields had all lapsed.
- `restore --match` gave the importer a fixed list of features. So it would have put a hold back with no expiry. A reading of every caller found that, some minutes after the feature was committed.
- The import's bulks finished a hash's digest before its fields had been added. Half of the digests then differed from those of the other reader, and a follower kept a hash that its source had deleted. An existing test caught that.
- The simulator's first load had one train. After an outage about 55 calls overlapped on it, and in 2 runs of 100 the checker reached no verdict in two minutes. Starting each write when it was decided did not help.
  The load now turns to a new train whenever ten calls on one are unanswered.
