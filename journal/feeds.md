# Change feeds

## The problem

An application could not learn that a seat had changed, or that a hold had expired. Polling 100 trains cost 33 MB/s for ten changes a second, and an export of sales
lost 87 of 4,492 when the application was killed. A feed is a stream that the leader appends to in the change's own log entry. The rules are in [the model](../spec/feed.murphi).

## Choices

Only the chosen forms were built, except where there are figures.

| Question | Chosen | Instead of |
|---|---|---|
| Where changes are seen | In `Tx.write`, through which every effect goes. So a new command is reported with no code of its own | In each command. Or from the effects afterwards, when the old values are gone |
| What one change is | Writes in a row to one key within one command. A list that is rebuilt is then one `set`, and not a `del` and a `set` | The net change of a whole batch. A forwarder joins requests, so a `SET` and a `DEL` through the proxy would have left no trace |
| When entries are written | At the end of the batch, so that `last` ends a whole transaction or script. Undoing a command only cuts a list | At each write, which would have to rewrite an entry to mark it |
| Which expired keys are kept | All of a slot that has a feed. It is one flag on a table, and a second heap of tables | Only those with the prefix, which would have every sweep read keys. The price is that the leader logs the removal of that slot's other expired keys |
| Keys that expired before the feed | The effect `Purge` drops them. It has a life, so a handoff translates its time like any other | A time in the declaration, which a handoff and a restore would each have to translate |
| A stream's size | Each entry ends with the total so far, so the size is the difference between the ends | A count in the header, which each change would rewrite |
| A new expiry alone | No entry | A `set` with the same value, which a ledger would take for a second sale |
| `FLUSHALL` | It ends feeds, as it deletes their streams. Readers find that out when a wait ends empty | Keeping them, which leaves keys in a cluster that has been emptied |
| How `tappet changes` waits | It lists all feeds with their last ids, ten times a second at most, and reads those that moved | A blocked read for each feed: a connection each, and no news of new feeds |

`tappet changes` stops at a gap, since a ledger that goes on is wrong with nobody told. `--skip-gaps` is for a consumer that acts on the line which says so.
A deleted feed counts as a gap, because nothing is left to say whether its last entries were read. A feed that comes and goes between two listings is never seen.

**Parties.** Reaping only the key that a write hits would split a party's expiry in just the case that matters, when rivals poll for the seats. So a write also reaps up to 64 keys of the same instant.
The reaper sorts a slot's due keys by expiry and value, and ends a batch between parties. Beyond about 2,000 due keys in one slot, a party may be split.

## Figures

All are from three cores of a shared virtual machine, whose load was between 25 and 150. The nodes and the clients shared those cores, so **the peak itself was not measured**.
Each is one run of `go test ./internal/lab/e2e/feeds -run XXX -benchtime 1x -bench NAME`, with flags for the size.

**From a change to its readers** (`Delay`), with 10,000 blocked readers on 300 trains. A time counts from when the write was due. The targets are 20 ms and 10 ms at p99.

| | Replies a second | Delay: p50, p99, ms | Write p99, ms |
|---|---|---|---|
| One node, 200 changes a second | 6,700 | 3.3, 9.0 | 9.6 |
| Three nodes | 6,700 | 3.2, 10.1 | 10.5 |
| Three nodes, 500 a second, at a load of 150 | 16,700 | 4.9, 22.9 | 25.9 |

Readers hear of a change as soon as its writer does, since the woken reads wait for the same commit.

**300,000 holds that end at one instant** (`Wave -rate 1000`). All were reported in every run. The figure is the write p99 of the worst second, whose target is 25 ms.

| Batches of expiries | Three nodes: ms; until all are reported | One node |
|---|---|---|
| No feeds | 22, 13 | |
| 256, each as soon as the last is committed (14bd1f52) | 103; 2.2 s | 34; 1.6 s |
| 128, then a rest until the next tick (833ca356), at a load of 150 | 63; 4.2 s | 81; 9.8 s |
| **128, then a rest of 25 ms** | 42; 6.0 s. At a load of 127: 64; 6.2 s | 14; 17.6 s |

So one node with three cores meets the target, and three nodes on the same cores miss it. By the figures below, reaping is only about a fifth of those cores' time.
The rest may be the disk, checkpoints or the collector; that was not found out. A budget for the whole node would let a lone group reap faster, and was not built.

**At the leader** (`go test ./internal/core/command -run XXX -bench Feed`), a `SET` takes 14.5 µs with a feed that is full, and 4.7 µs in another slot, both with the benchmark's own work.
Looking at the stream's oldest entry only once for each 2 KiB took it there from about 17. An expiry takes 5.4 µs, of which over a quarter is sorting.

**Keys with no feed** pay a few branches. These are the ranges of four alternating runs, in ns, before and after the commit that added `FEED`:

| `BenchmarkCommand` | Before | After |
|---|---|---|
| A read | 277 to 300 | 255 to 317 |
| A hold | 673 to 787 | 700 to 914 |
| A hold with a token | 1,720 to 2,035 | 1,773 to 1,967 |
| A refusal | 521 to 561 | 439 to 579 |
| `kv.BenchmarkOverlay` | 414 to 488 | 410 to 453 |

## Under faults

- The simulator passed 1,000 further seeds (`-run TestRandomRunsWithFeeds -seeds 25000 -first 1000`), with 529,000 entries and 4,460 handoffs. It catches three planted bugs.
- Two runs of `tappet torture`, at 1,500 and 1,000 requests a second, had 44 faults, of which 43 bit, and every kind at least once. 72 trains were rebuilt from 38,751 entries, and 9,521 items were popped.
  A build whose writes did not report an expiry first was caught at its twelfth entry.
- `TestTheLedgerHasEverySaleOnce` kills `tappet changes` nine times and three leaders, and splits the cluster. Its buyers give up at random moments, and are not processes that are killed.

## What went wrong

- The first limit left out the tree's index, and a stream passed it by over 5%. Each entry is now charged an eighth more.
- Three of the first four planted bugs went unnoticed in the simulator. The reaper joins the entry that moves time on, so under the usual load an expiry is almost never owed.
  A key that is held for 1 to 70 ms, again and again, mended that for a write that does not report first. An owed key that a snapshot or a handoff drops still shows too rarely there, since the
  reaper's effects follow it in the log. `TestAnExpiryComesBeforeTheNextWriteWithItsParty` and `TestOwedExpiriesMoveWithTheirSlot` cover those.
- With that heavier load, two of 200 seeds did not settle within a minute. In seed 115 the simulator's mover sends parts of 2 KiB over a slow network, which carried 30 kB/s while the slots changed by 35 kB/s.
  With larger parts, seed 47 failed instead: a machine counts as recovered only when its disk is seen idle, and it never was. With that one condition taken out it passed.
  The brief holds now pause while the cluster settles, as the orders of handoffs do, and the parts and the condition are as they were. The rest of the load goes on.
- Reading the code showed that trimming could fill the reaper's log entry, when a value of 1 MiB pushed small entries out of three feeds with long names. Later reports would then have been left out in silence.
  Trimming now has a budget of its own, and a batch that passes a limit is undone.
- `tappet recover` could have used ids again. It now begins a new era, as a restore does.

## Not done

- No effect removes a range, so trimming logs one removal for each entry.
- Two `FEED`s that are decided before either is applied may both find room. The node is then full until one is deleted or lowered.
