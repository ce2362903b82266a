# A review of lending

A model that had written none of [the code](lending.md) read it against [its rules](../spec/lending.md), and tried each suspicion in a rig with a fake clock or on real processes.
It found no lost or doubled write. All ten faults lay where loans meet another feature. Each test failed before its fix, and is in [lending_bugs_test.go](../internal/core/group/lending_bugs_test.go) unless it is named.

## Wrong answers

| | What happened | Cause | Fix |
|---|---|---|---|
| B470 | A transaction ran, though a Return had added an entry to the feed that it watched. | A letter ended watches before its feed entries were written. | Writing an entry ends the stream's watches. |
| B471 | `MULTI`, `XLEN feed`, `EXISTS b` saw a write in `b`'s group, but not its entry in the feed. | The read waited only for loans from before its first run, and looked at `b` later. | It also waits for those from before its keys arrived. |
| B472 | `RENAME`, `COPY` or `PXAT` onto a borrowed key could end a hold early, by the time that the keys had taken to arrive. That was 400 ms in the test. | An expiry counted as unchanged if it equalled the copy's, even by chance. | One that comes from another key or from a Unix time always travels as a length. |
| B473 | In a pipeline, commands passed a script on keys that it had not declared, and it passed them. With each command wrapped in such a script, 11 of 11 families differed from Valkey within three seeds. | A connection kept order only on declared slots. | See below. `front.TestARequestAcrossSlotsIsNeverAtTheStoreWithAnotherOnItsSlots` |

A connection must decide whether to hold commands back before the script has run. These options for B473 were only reasoned about:

- **Run every script alone.** That is exact, but a client that shares one connection would get one script for each commit, even a rate limiter's.
- **Learn which scripts stray.** The first run is then still out of order or an error, and the proxy would have to be told.
- **Go by the keys and the text,** which we chose. A script runs alone unless its first key has a tag, or each of its calls plainly names one of `KEYS`. All 11 families then matched.

That left two kinds of script out of order: one with a tag that strays outside its declared slots, and one that fools the test of the text, as by assigning to `KEYS`.
So the leader now makes the same decision as the connection, and a script that did not have to run alone gets an error for a key outside its declared slots, as it does on Redis Cluster.
A wrong guess then costs a clear error, and never the order.

## Stalls

Times on real processes are from single runs, with three nodes, the proxy and the load on three cores of a busy machine.

| | What happened | Fix |
|---|---|---|
| B474 | `FEED` waited only for earlier loans. The Return of a later one wrote old values that no limit had counted: 10 MiB in one entry in the test, with no bound. | A feed begins only while its slot has no loans. |
| B475 | Each waiting Lend that ran again looked at all the others. One Return took 14 ms with 2,000 waiters and 1.1 s with 16,000, which is longer than the election timeout. | Waiters are looked at when a lock has ended. |
| B476 | Each Lend and Return woke every blocked client of its group. Beside 3,000 `BLPOP`s, an `MSET` took 32 ms at the median. | They wake only those of keys that change. It takes 2.7 ms. |
| B477 | A read that came while a Return was being committed waited for the next tick. `MSET` and then `GET` took 7.3 ms at the median, and 23 at p99. | It runs again in the same turn. They take 4.3 and 13 ms. |
| B478 | Two leaders with no link between them could not lend, though each had its majority. An open loan would have stayed locked for as long. | If a group's letters come only by way of others, a copy of each answer goes that way too. `sim.TestTwoLeadersThatCannotReachEachOtherStillLend` |
| B479 | The proxy sent requests across slots on the link that it shares among its clients. While 3,000 clients contended for one key, a plain `INCR` of another key waited 0.9 s at the median, and 4 ms without the proxy. | They take the Go client's link for such calls. Both waits were then 10 ms. This has no test of its own. |

## What held

- The random commands of `e2e/commands` were sent through a plain address to six groups with their tags removed, and each also in a transaction that borrows its keys.
  About 85,000 replies matched Valkey's, for every type and for consumer groups. The only differences were refusals: of a wait in several slots, and of `SORT` with a pattern that has no tag.
- A script that takes an id from a counter and writes an undeclared key of that name got no error with 64 clients, at about 340 a second. Its p99 was 0.9 s if the counter was at the home, which does not lock it, and 0.26 s if it was borrowed.
- These were only read, and nothing was found: leases, a new leader's early start, tokens and `FIRST`, handoffs, retired groups, the hush, salvage, `OOM`, flushes, publishing, roles and numbered databases.

## Moves that block

`BLMOVE` and `BRPOPLPUSH` wait only for their source, so they may now cross slots. One push would have made every waiter of the list borrow, so the rest of a line stays blocked while one does.
Fifty workers moved each of 664 jobs exactly once through the proxy, while one node of three was paused and another then killed.

## What is left

- Each run of a request charges its reply to the connection's 32 MiB again. By our reading, one with a reply of many MiB that has to run several times can get the error for too many large replies.
- Thousands of writes across groups to one key overload it, and most end as `UNCERTAIN` at the proxy.
