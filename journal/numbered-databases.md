# Numbered databases

## The problem

Of 65 checks of real libraries with clients that have no cluster mode, 15 use keys of several slots in one command, transaction or script.
Sidekiq, Celery and RQ are among them, and cannot be given a `{tag}`. They do take a database in their URL. So each of the databases 1 to 15 is one slot, and all its keys can be used together.

## The choices

The losers were turned down by reasoning and not built, so they have no numbers.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| Which group has a database? | The one that has hash slot 1,024 times its number, its *home* | Fifteen more entries in the table of slots | The map's encoding, `CLUSTER SLOTS`, the client's routes and `MOVED` would all have changed, and older clusters would have needed an upgrade step |
| | | Always group 1, never moving | All queues would share one leader, and nothing could relieve it |
| How does it move? | `SlotRange.All` and `Has` include the databases whose homes are in the range | Steps of its own | Every step of a handoff goes through those two, so neither the steps nor their model changed |
| How do `SCAN`, `KEYS`, `DBSIZE`, `RANDOMKEY` and `FLUSHDB` work there? | As ordinary commands on one slot | The steps from group to group that database 0 takes | They are then one instant, have tokens, and work in transactions and scripts, where libraries do use `KEYS` |
| What does `SELECT` of another database do in a transaction? | It is refused when queued, and `EXEC` runs nothing | An error in `EXEC`'s reply | The commands after it would run in the wrong database |

The price of the fourth is that `KEYS` has the limit on work of any request. With keys of 33 bytes, `KEYS *` was answered at 260,000 keys and refused at 280,000.
With an 18-byte pattern it was answered at 120,000 and refused at 140,000.

Backups, restores and salvage needed no change, since they already kept each key's slot and asked the table for its group.
One guess was wrong: blocked commands are woken by key name, and it seemed that two databases in one group might share a line. The lines already had the slot in their ids.

`INFO keyspace` on a cluster address counts the databases' keys under `db0`, because it is a count for each group.

## What was run

| Test | What it shows |
|---|---|
| `plain.TestANumberedDatabaseAnswersAsAStandaloneRedisDoes` | About 80 commands get Valkey's replies, one by one and as a pipeline, at a node and at a proxy |
| `plain.TestDatabasesOutlastMovesFailuresRestoresAndSalvage` | Transactions on all fifteen, and a blocked pop, go through a split from one group to four and a killed node. The data then survives a restart of all nodes, a restore and a salvage |
| `releases.TestDirectoriesOpenInPlace` | They work, and move, in clusters that earlier releases founded |
| `queues.TestLibrariesWithNoClusterModeRunEveryJobThroughAKilledLeader` | Sidekiq 6.4, Celery 5.2 with its results, RQ 1.13 and BullMQ each run every job, given only a URL |

Twice by hand, `tappet torture --forwarded` ran with its load in a database, by giving rueidis `SelectDB` in `bench/stock.go`. Both histories were valid.
One had 165,244 operations through 30 kills, pauses, cuts, clock steps and restarts. The other had 113,288, while 3 groups became 27 and leaders were killed.
That run ended as failed all the same: only 9 of its 13 faults bit, since the others struck nodes that led nothing.

## The 65 checks

The checks' own programs are not in this repository, and were not run again. They were once run against a Valkey that was allowed only certain commands, which gave the list of what each needs.
Every command on that list was looked up on a plain address with `COMMAND INFO`, and the options and `INFO` fields were tried.
Only two things were missing. `CLIENT TRACKING ON OPTIN` is now accepted. The other is `INFO`'s `expired_keys`, which one exporter reads, and of which no node has a true count.

By that list, 49 of the 65 would pass on database 0, or 50 with that field. The other 15 need several slots at once, and would pass in a numbered database if they let their user choose one.

To refuse only `CLIENT CACHING YES` would have been a trap. rueidis ignores that reply and caches the read behind it, which nothing would ever invalidate. So that read is refused too.
