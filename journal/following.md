# Following a source, so that writers hardly stop

## The problem

A model that tried Tappet as a platform team would, with 1.1 million keys, had to stop its writers for 107 s to copy 18,000 changed keys. The only way to find them was to compare every key again, so the stop grew with the data.

## How to hear of changes

| Option | Verdict |
|---|---|
| Pose as a replica | Not built, for the reasons in [import.md](import.md). Tappet would also have to run every command of the source's, and it lacks some |
| Keyspace notifications | Not built. They name the database, but need `CONFIG SET`, and send a message for each write and not for each key |
| `MONITOR` | Not built. It slows the source, and hosted servers forbid it |
| `CLIENT TRACKING` with `BCAST` | Chosen. It needs no setting, and names each changed key once in a turn of the server's loop. The key is then read as it is, so nothing depends on the order of messages |

## What tracking misses

We read `tracking.c`, `db.c` and `t_stream.c` of Valkey's development branch, and then sent 61 commands to Valkey 9.1.0, Redis 8 and Redis 7.0.15 under tracking. The source alone would have misled us: that branch does name a stream whose groups change, and none of the three releases does.

| Missed by all three | What the import does |
|---|---|
| The key's database | It tries each name in every database that has had keys. That costs one `TYPE` for each |
| `XREADGROUP`, `XACK`, `XCLAIM`, `XAUTOCLAIM`, and `XGROUP` but for a `CREATE` that makes the stream | It keeps reading the groups of each stream that has some, but not its entries. At first it did so only if `INFO commandstats` had moved, which missed [B1862](bugs/1862-a-blocked-consumer-was-missed.md) |
| `XGROUP CREATE` and `XSETID` | If `INFO commandstats` shows that one has run, it reads the groups of every stream |
| `SWAPDB` | It compares all keys. `CONFIG RESETSTAT` could hide this, and evictions too, so it [ends the import](bugs/1860-a-reset-hid-evictions.md) |
| Which keys a flush removed | The message is a null, so it compares all keys |

`rdb_changes_since_last_save` looked like a simpler signal, but it does not move for some of those commands in Redis, and it moves for every expiry.
We did not try the commands of modules. One that changes a key of a plain type without telling the server would be missed.

## The rules

- A round first sends two PINGs on the tracking connection, one after the other. The server names keys at the end of a turn, so the answer to the first can overtake them.
- A lost tracking connection, or over 256 MiB of waiting names, also makes it compare all keys. A lost connection for reading loses nothing, since a key stays owed until it has been read back from the target.
- A restart, a failover, an eviction or a moving slot ends the import with an error. Each can make the source lack keys that nobody deleted, and the copies may be the last. So deletions wait until the end of their round, after a second look at those counters.
- A replica is refused. It can take 10 s to learn that its master has nothing more.
- A key is overwritten only under a watch, and only if it has what the import wrote. A key that the target already had counts as the import's own once it has been found equal, so an interrupted import can be run again.
- A collection of over eight pages is left alone while it keeps changing, and is named with the time that its last copy took. Patching it in place would shorten the stop, but clients could then see a mix. That was not built.

The operator says when the writers have stopped. To finish by itself at a quiet moment would end an import in any lull. If keys are still written a second after that word, the import names one, and waits for 5 s of stillness in place of 0.2 s.
A key counts as written if its value has changed, or if the source names it more often than expiries could explain ([B1795](bugs/1795-a-writer-went-unseen.md)). If the URL names one database, such a key is then [watched there](bugs/1863-a-writer-in-one-database.md).
Expiries do not count as writes, or a source with holds would never be still. A writer that is silent for longer than the wait is missed, so the last lines give the time up to which the copy is whole.

## Changes in the target

A follower read a copy again only when the source named its key, so it called a copy verified that somebody had since changed ([B1861](bugs/1861-a-changed-copy-was-verified.md)). Only the last option was built.

| Option | Verdict |
|---|---|
| Compare all keys at the end | It is simple, but every stop would again grow with the data |
| Keep rereading the copies in the background | It misses any change since a key's last turn |
| Watch every copy | A leader keeps only 32,768 to 65,536 watches |
| A ticket for each group, which only others' writes change | It would also tell which slots to compare. But the core would have to know an import's writes from others', and that rule would need a model |
| Subtract the writes that the import has sent from those in the nodes' `INFO commandstats` | Chosen. It needs nothing new in a node, and a round ends with no write under way, so the difference is exact |

If the difference has moved since the last comparison began, or the nodes that answer are others or do not lead every group, all keys are compared again. A write that was sent twice has the same effect, which costs only time.
While the import follows, that takes at most a fifth of the time. At the end it is done once, so a target that is never still cannot keep the import from finishing.
A cluster that is already in use would thus always pay with a long stop. `--shared-target` is the operator's word that its other clients leave the copies alone.

## Figures

`go test ./internal/lab/e2e/imports -run xxx -bench Switch -benchtime 1x`, one run each. A Valkey 9.1 had a million short strings. It, the import, the writer and three nodes shared three cores of a busy machine. A tenth of the writes were deletions.

| Writes a second that were asked for | Lag in the last reports | From the signal to the exit |
|---|---|---|
| 2,000 | 0.03 s | 0.34 s |
| 10,000 | 0.07 to 0.10 s | 0.46 s |
| 20,000 | 0.08 to 0.14 s | 0.40 s |

Once the import also counted the target's writes, the first and the last row took 0.29 s and 0.43 s, in one run each.

With a BullMQ queue, and a list and a hash of 3,000 elements that never held still, the import finished 0.3 s after it was asked to, and 0.8 s beside five other tests.
We also moved a million keys of all types into five nodes, three times, with everything on four cores. They had 50,000 hashes with fields that expire, and 500 streams with groups.
A default BullMQ queue was at work, and a writer made 11,000 changes a second, among them to a hash of 5,000 expiring fields. From stopping the writers to the import's exit took 1.6, 1.4 and 1.2 s.
Each cluster was then exported to an empty Valkey, whose `DEBUG DIGEST` was that of the source. The jobs that were left all completed on Tappet. The exports took 55 to 85 s.

A source that changes keys faster than the import can copy them makes the lag grow, which the import shows. Deletions are the slowest, since they do not go in bulks.

## Moving out

An export is the same code with the sides exchanged. The one real difference is the guard. Tappet's watch is a ticket, but Redis's belongs to a connection, so a job that must mend a key takes a connection for itself.
A script that compared a hash of `DUMP` would need none, but it would block the target on a large key, and was not built. An export has no bulks and cannot follow.

## Putting keys into other databases

Two keys of the source must never be taken for one. A rule that refused any two databases with one destination would forbid putting a queue back into database 0.
So each place in the target has exactly one database that may fill it, which the rules decide, and a key of any other is listed and left out.
