# Commands across groups, by lending keys

## The problem

A journey needs seats on two trains, which lie in different groups. That got `CROSSSLOT`, and booking one train after the other left 88 of 4,580 journeys half sold when the application was killed.
[spec/lending.md](../spec/lending.md) has the rules that we built. This page has the choices behind them. Unless a figure is given, an option was only reasoned about.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What travels? | Values. One mechanism then serves every command, transaction and script. | Commands, as in classic two-phase commit. That suits large collections, but each command needs a way to be split and joined, and scripts and `RENAME` have none. |
| Where does the home keep the copies? | In a slot of its overlay that no state has, so savepoints, limits and every type work unchanged. | A second state, which needs all of those twice. Or the keys' own slots, of which the home may be staging a copy. |
| How does a lent key not expire? | The Lend takes its expiry away, and the Return gives it back. That is two more effects for such a key, and followers know nothing of loans. | Teaching sweeps, snapshots and the feeds' reaper about loans. |
| Where are loans stored? | In a map beside the slots. | An attribute of the slot, which every loan would rewrite. Or hidden keys, which every count would have to leave out. |
| How do letters travel? | In the engine's frames, in a lane of their own, so the simulator runs them and a large one holds up no heartbeat. Any member passes one on to its leader. | Through the Go client, as handoffs do, which adds two threads each way. Or by gossip's leaders, which the engine does not know. |
| When may a home say "aborted" of another leader's attempt? | Once it is confirmed. | Once its term is later, as in the model. A group that `tappet recover` founds again may have a lower term, and would stay silent for ever. |
| Is a backup's pause logged? | No. A change of leader makes the backup try again. A cluster that has never had a write across slots is not paused at all. | A committed pause, which needs a second entry to end it, and a timeout anyway. |
| How is a pipeline kept in order? | `front` holds back commands that share a slot with a request across slots. | Running such a request alone on its connection (2d49c75b). A client that shares one connection then has one `MGET` in flight. |

A watch's ticket used to be a number and a hash. It is now a hash of one mark for each key, and a lender sends the marks with the keys. So a ticket means the same whichever group checks it, and reads use the same marks.

A batch first runs with nothing borrowed. That settles a repeated token, a syntax error and a seat that is taken at the home, with no code for any of them, and shows which condition the lenders are to test.

## Undeclared keys

The first version let a script use only declared keys outside its slot. But queue libraries build their keys' names inside scripts. A script that meets such a key now runs on as if it were absent, and then borrows all that it found.
It keeps its earlier loans. Otherwise a script that takes an id from a counter would find another id, and so another key, in every round.
In the simulator, 500 seeds with such scripts, every fault and moving slots were valid (`-run UndeclaredKeys -seeds 10000`).
Of 18 checks with Node libraries through the proxy, 16 then passed, BullMQ and rsmq among them. Bee-Queue gets `CROSSSLOT`, which only a command that blocks still does. Bull times out; we suppose that the cause is the same.

## Figures

All are from five nodes and the load on three cores of a busy machine, so only the ratios mean much.

| | |
|---|---|
| `tappet bench --rate 10000 --seats 100000 --clients 4000 --duration 8s --journeys 0.2` | A hold on one train took 3.07 ms at the median and 16.5 at p99. A journey's took 4.99 and 18.9. |
| The same on ten nodes in two cells, at 4,000 a second with `--journeys 0.3 --event kill` | The medians were 3.20 and 5.70 ms. No request failed, and the history was valid. |
| `valkey-benchmark` through the proxy: `MSET` of ten random keys, 50 connections | 3,500 a second |
| `MGET` of two random keys, four connections with pipelines of 32 | 13,800 a second |
| `MSET` of the same two keys, 100 connections | 246 a second |
| `BenchmarkCell` within one slot, before and after, best of five | 10.8 and 9.9 µs a write, and 2.0 and 1.9 a read, which is noise |
| `BenchmarkCommand`, likewise | A read took 203 and 227 ns, a hold 601 and 681, and a hold with a token 1,393 and 1,367. |

**Hot keys are slow.** Sixteen connections sent `MSET a b c`, sixteen `MSET c b a`, and eight read all three. That gave 179, 179 and 105 writes a second. With three times as many connections the mean wait was 0.6 s, and in three of five runs some request reached its deadline.
We guessed that young requests were taking loans only to give them up, and served the waiters oldest first (32327bbf). That gave 165 and 140, and a third run timed out while the disk's syncs took 0.2 s. So they go in order of arrival.

## What we got wrong

- Taking the effects on borrowed keys out of the draft could leave it empty, and a first attempt that changes nothing gets no retry record. Every write across slots now logs a mark, which backups need too.
- `EXISTS` borrows a key without its value. A script in the same transaction could then read that key undeclared, and see it empty. A batch with a script now borrows every value.
- A feed ends a step at the last of a run of changes in its slot, so `MSET` of slots A, B, A made two steps. Changes are now sorted by slot.
- A lender that could not be confirmed kept every answer that it had built, of up to 4 MiB each. It now keeps 16 MiB.

## What is left

- A new leader on slow disks does not start early if the end of its log changes the ledger.
- `tappet recover` and `backup --partial` can keep half of a request whose other group was lost.

[A review](lending-review.md) found more.
