# Streams

A stream has entries, groups, consumers and two indexes of pending entries. All had to fit [one ordered map](one-ordered-map.md), so that the log, snapshots,
backups and moves stay ignorant of types. The first byte of an element's name says which kind it is.

| Question | Chosen | Instead of |
|---|---|---|
| The length, the last id and the number added | They follow from ranks and the last entry. The header changes only when entries go | A header that each `XADD` rewrites, which would log two elements for one |
| Entries | One element each | Blocks of 100 as in Redis, where each `XADD` would log its whole block |
| The time in an id | The leader's clock, unless the group's clocks outvote it | The leader's alone. One clock a day ahead would then date every id for a day |

Only the chosen forms were built. A feed can append with `stream.add` and `stream.trim`.

Processor time for a command in a deep pipeline, by `go test ./internal/lab/e2e/queues -run XXX -bench Commands`, on a heavily loaded machine:

| | Valkey 9.1, syncing | One node |
|---|---|---|
| `XADD` | 3.5 µs | 10.5 µs |
| `XADD` with `MAXLEN ~ 10000` | 5.1 µs | 18.8 µs |
| `XREAD` of ten entries | 10.2 µs | 11.9 µs |

Trimming is the weak point, since it removes entries one by one. An effect that removes a range would mend that, and lift the limit of 20,000 on one `XTRIM`.

## What went wrong

- The comparison with Valkey crashed a node within a second. For an element that the leader has just removed, `Get` returns an empty value and not nil.
- A full node refused `XTRIM … MAXLEN 0`, because rebuilding the small remainder counted as adding data. `Tx.WithoutGrowth` mends that for `LTRIM` and `ZREMRANGE…` too.
- Valkey's suite puts 10,000 `XADD`s in one transaction, which passed the limit on work by about 1%. Finding the last entry backwards takes one probe fewer, and then it fits.
