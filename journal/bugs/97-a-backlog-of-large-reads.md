# B97: the Go client refuses a fixed backlog of large reads, and the small writes beside it

**Open,** and fixed in part. An earlier fix was undone.

**How it showed.** Found by an independent AI model that tested the clients. On a healthy cluster, 2,000 goroutines of one client each read a value of 50 kB and waited for it, and one more did `INCR` on the same slot.
Within seconds most calls ended with `ErrOverloaded`, long before their deadline (P45, P48). No answer was wrong.

**Cause.** The client puts no bound on the replies that it asks for. A node keeps 32 MiB of them for a connection and says `TRYAGAIN` to the rest, and since [B9](09-pipeline-order.md) to all that follows on the slot.
Each call is resent into the same pile, which spends the retry budget.

**Tests.** `clients.TestADeepBacklogOfLargeReadsIsWaitedFor`, marked. It counts the attempts that are turned away: 28,642, and 3,160 with the attempt below.
`clients.TestAFixedBacklogOfLargeReadsIsNoOverload` has the model's load.

**The attempt** (`5049974`). Once a read was turned away among large replies, the connection kept the replies that it was owed to a window of 1 to 16 MiB, going by their recent size, and its other calls waited unsent.
On loopback no call failed any more, from 1,000 readers of 1 MiB to 100,000 of 10 kB. Before, 2,000 readers of 50 kB had lost 355,032 reads in 15 s, and 155 of 281 `INCR`s.

**Review.** An independent AI model that tested the fix found that it made a worse bug. The window made a connection strictly first in, first out, where `TRYAGAIN` had shuffled it. Once the backlog outlasted the deadline, each call
was sent just before it expired, and its reply filled the wire for nobody. With 2,000 readers of 100 kB on 100 Mbit/s, reads fell from 120 a second to none, for good, and writes to other slots ended as unknown.
The model also found that 3% of calls were still refused if 20,000 callers mixed large reads with small ones, and proposed a further rule: do not send a call whose reply would come too late.

A second model measured that rule, with the same load on one node for 35 s. It brings the reads back, but every call on the connection still waits behind the whole backlog:

| Client | Reads done | `INCR`s of other slots | The longest of those |
|---|---|---|---|
| `58d8208` | 4,294 | 289 done | 3.5 s |
| The window and that rule | 4,352 | 68 done, 7 failed | 10 s, their deadline |
| The window undone | 4,050 | 298 done | 3.7 s |

So the window was undone: it spread to all of a node's slots a harm that is otherwise kept to the slots being read. `dispatch.TestAWriteIsSentWhileManyLargeRepliesAreOwed` fails with it.

**Fix, in part.** Each 512 bytes of a reply now earn as much of the retry budget as a call does. With the model's load, 985 to 2,916 reads ended with `ErrOverloaded` in each of three runs before, and none after.
That costs a node more refusals. As many attempts are still turned away, and a backlog that is several times as deep should still spend the budget. It was not measured on a thin network.

**Left to try.** Hold back only the reads that are likely to be large, or give them a connection of their own. Either needs a guess at each reply's size, as well as the rule about deadlines.
