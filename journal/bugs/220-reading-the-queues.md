# B220 to B224: reading the queues

A model that wrote none of it read the code for streams, blocking commands, groups that run side by side, and the new table,
and then tried its guesses.

| | What went wrong | Cause | State |
|---|---|---|---|
| B220 | With syncs of 150 ms, 1,280 workers sent `BLPOP` for a full list through the proxy and the Go client. 1,236 of them ran out of time, with an unknown outcome. | A first attempt goes on a shared connection and cannot wait. The node still ran it alone, so it held up every other call there for a whole commit. | Mended by `Batch.MayWait`: all 1,280 get their items. `queues.TestPopsThatNeedNotWaitShareTheirCommits` |
| B221 | `XREADGROUP` went on waiting after its stream had expired. Valkey answers `NOGROUP` at once. | Only writes woke requests, and an expiry is no write. | Mended: it runs again at the expiry. `group.TestConsumersAreWokenWhenTheirStreamExpires` |
| B222 | An `XACK` took 3 ms while 10 groups were blocked on its stream, and 11 to 13 ms with 1,000 to 3,000, on a busy machine. | Any change to a key runs the first request of each of its lines again. | [A change now says which part of the stream it is to](222-acknowledgements-woke-consumers.md). `group.TestAnAcknowledgementRunsNoBlockedConsumerAgain` |
| B223 | A group could hold more unanswered requests than its bound. | The count was compared for equality, and woken requests could step past it. | Mended. `group.TestWokenRequestsDoNotLiftTheBoundOnUnansweredOnes` |
| B224 | In a full turn, each group could run a request of 100 ms, which together could bring on an election. It was found by reading; one try on real processes did not show it. | Each group's task had a whole turn's time to itself. | Mended: the tasks tell the pacer what they spend. |

With B221's fix, seed 80 of `sim.TestRandomRunsWithBlockingPops` reported a reordered write. The check was wrong: it told connections apart by `Session`,
which is 0 both for an echo of a pop and for the controller's write of the map. The echo was blocked, and the map passed it. The check now goes by
the connection itself. The load and the seeds are unchanged.

## What held

- Three nodes and a proxy were built with `-race`, and ran their groups side by side from 4 requests on. They were killed, paused, cut off and split
  under pops, consumer groups, readers, scripts, transactions, scans and pipelines that hang up. There was no race. No item went to two clients,
  no more were missing than pops had an unknown outcome, and all readers saw the same entries in the same order.
- 12,800 random stream commands got the same replies as in Valkey, leaving out idle times and the `radix-tree` fields.
- Of 18 ways to end a wait, one more differs from Valkey: `XGROUP SETID` wakes a consumer that then has entries to read. That was left as it is.
- Reading found no fault in the pages, their freezing and sweeping, `SCAN`'s positions, or the log of retry records.
