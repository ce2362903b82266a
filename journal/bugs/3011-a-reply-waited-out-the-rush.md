# B3011. In a rush, a committed sale's reply was held back for seconds

**Found by:** a model that tested the system's limits.

**How it showed.** With 3,000 busy connections at each node, the reply to a script that had committed came 6 to 17 s late, while the mean wait was 0.1 s. Connections with one small request waited for up to 25 s.

**Cause.** The fair queue serves whoever has been charged least, and a charge never faded. Each of 3,000 connections gets about 0.1 ms of service a second, so a script of 1 ms cost its connection 10 s. Its reply waited in that queue too, unless it was under 1 KiB and the connection had nothing else to do.

**Fix.** There are two parts.

- A reply that is ready no longer waits in the fair queue. Replies take turns with it, in goes that take no input, and clients take turns among the replies. So a client with thousands of replies delays another's by one go. It is still charged for them, and that still decides when its next command is taken.
- Every 0.2 s, each connection or client that is ahead is promised a go, and loses half of its lead. Those goes take turns with the rest, so light users keep half of all goes.

A connection therefore waits for at most 0.2 s and two rounds of its client's goes. A client still has one share however many its connections, since that is the defence against strangers.

| Design | Why not |
|---|---|
| Every other go to whoever has waited longest, with no period | A pipeline would get a go in every round, which is seven times its share. |
| A floor that rises with the clock | Any rate is too slow for a script of 100 ms, or so fast that it leaves only a round robin. |
| One line of replies for the whole loop | One client's burst would hold up everybody's replies. |

Our first version left a client at the head of the promised goes for as long as any of its connections had work. `TestAClientHasOneShareHoweverManyItsConnections` caught that.

**Measured.** The tester's case needs six cores, and passed on our four even before the fix. So we ran it with one node of one core, and three cores for the load. These are single runs.

| | Before | After |
|---|---|---|
| The five sales' replies were held for | 8.9 to 18.8 s | 0.0 s |
| The longest wait of the load's connections | 17.8 s | 0.3 s |
| Requests answered in 24 s | 735,504 | 909,397 |

**Cost.** A connection that pipelines now has separate goes for its replies and its input. We ran `redis-benchmark` against one node of two cores, three times in turn, on a busy machine. These are thousands of requests a second.

| Load | Before | After |
|---|---|---|
| `GET`, 200 connections | 54, 86, 52 | 55, 52, 80 |
| `GET`, 50 pipelines of 16 | 444, 444, 500 | 444, 421, 421 |
| `SET`, the same | 250, 266, 285 | 307, 222, 250 |
| `GET`, the same at the plain address | 200, 200, 200 | 240, 200, 171 |

So pipelines may have lost up to a tenth, which is about the noise of those runs.

**Tests.** `front.TestAReplyDoesNotWaitOutARush`, `TestAConnectionThatHasBeenChargedDoesNotWaitOutARush`, `TestAClientsRepliesDoNotHoldUpAnothers` and `TestThoseThatAreOverdueLeaveOthersHalfOfTheGoes`.
