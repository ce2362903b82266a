# B97: the Go client refused a fixed backlog of large reads, and the small writes beside it

**How it showed.** Found by an independent tester of the clients. On a healthy cluster, 2,000 goroutines of one client each read a value of 50 kB and waited for it, and one more did `INCR` on the same slot.
Within seconds most calls ended with `ErrOverloaded`, long before their deadline (P45, P48). No answer was wrong.

**Cause.** The client put no bound on the replies that it asked for. A node keeps 32 MiB of them for a connection and says `TRYAGAIN` to the rest, and since [B9](09-pipeline-order.md) to all that follows on the slot.
Each call was resent into the same pile, which spent the retry budget.

**Fix** ([window.go](../../client/window.go)). Once a read is turned away among large replies, the connection keeps the replies that it is owed to a window of 1 to 16 MiB, going by their recent size.
Each round of refusals halves it, replies widen it, and it lapses 2 s after it last held a call back. What had left before it began is resent without charge to the budget; any later refusal is charged as before.
It goes by the code `TRYAGAIN`, and not by its text. A connection without large replies, or without refusals, is treated as it was.

**Tests.** `clients.TestADeepBacklogOfLargeReadsIsWaitedFor` (28,642 attempts turned away without the fix, 3,160 with it) and `client.TestAWindowHoldsOnlyAfterARefusalAmongLargeReplies`.
The tester's program, for 15 s on four cores:

| Readers, value | Calls that failed | Longest `INCR` |
|---|---|---|
| 2,000, 50 kB, before | 355,032 reads, and 155 of 281 `INCR`s | 0.7 s |
| 2,000, 50 kB | none | 0.2 s |
| 5,000, 100 kB | none | 0.7 s |
| 1,000, 1 MiB | none | 1.6 s |
| The same over 20 clients | none | 0.5 s |
| 100,000, 10 kB | none | 2.9 s |

The three middle rows were run before the first round was made free of charge. At that point the last row still failed, in part as a load that was deepening, which P48 excepts.

**Cost.** Calls leave in order, so a small one waits behind the whole backlog of its connection. A caller that must not can use a client of its own. No format or protocol changed.
