# B340 to B346: reading feeds and databases

A model that wrote none of this code found these. All are **fixed**. [Its review](../review-of-feeds-and-databases.md) says what else was tried.

| | What went wrong | Cause | Fix, and test |
|---|---|---|---|
| B340 | After a request had been refused for passing a limit, every feed of its group lost changes, and readers saw no gap. Under load, four such requests in 10 s were enough. | Edits are reported when no command is running. If a limit had been passed by then, `spend` set the call's failure, and nothing cleared it. Streams then looked empty, so entries were written from the id `0-1` on, over each other and behind every reader. It lasted until the runner next shed its buffers: a tick in an idle group, and up to 50 in a busy one. | The failure is part of a batch's `work`, which every batch and every reaping begins anew. `command.TestARequestThatPassesALimitLeavesFeedsWorking` |
| B341 | After `SELECT 1`, `WATCH job` and `SELECT 0`, a transaction with a script that declared no keys ran in database 1, and deleted `job` there. | In database 0 a command with no keys took the slot that its transaction already had. | A transaction is refused if it has watched in another database. `plain.TestANumberedDatabaseAnswersAsAStandaloneRedisDoes` |
| B342 | Through a plain address or the proxy, each command of a pipelined transaction was marked `last`, so a reader could show half a party. That happened to 13,135 of 179,853 writes in one run. | The forwarder joins requests into one flat list of commands, and the leader took each for a request. | The forwarder puts `TOGETHER n` before such a transaction. `plain.TestAFeedShowsEachTransactionOfAPipelineAsOneStep` |
| B343 | A transaction or a script that declared a feed between two writes appeared as two steps in the slot's other feeds. | `FEED` reported the edits so far, to keep them out of the new feed. | The edit that makes the stream marks where that feed begins. `command.TestATransactionIsOneStepIfItIsJoinedOrDeclaresAFeed` |
| B344 | `table.sort(t, math.atan2)` on long numerals was never stopped. One such script through the proxy stopped its group for over a minute, until the nodes were killed. | The limit on time is now read at polls, and the interpreter's own functions make none. `sort`, `foreach` and `foreachi` can call one in a loop. | They poll before each call. `script.TestRunawaysAreStopped`, the three rows that end in `-builtin` |
| B345 | `tappet import` called a stream equal, though it had dropped a pending entry. That needed an entry with the highest possible id, which had since been removed. | Copying and comparing share the code that reads a stream, and it stopped short of that id. | It takes all that are left. `imports.TestAPendingEntryWithTheHighestIDIsCopiedAfterItsRemoval` |
| B346 | A feed with a name of 253 bytes grew past its `MAXBYTES` with every `MSET` of 11,000 keys, by 843 kB after six. | A request may log only 2 MiB of trimming, and each removal names the stream. | Each entry that is added may remove one beyond that budget. `command.TestAFeedWithALongNameKeepsToItsLimitUnderLargeRequests` |

The first two tries to show B340 on real processes failed, because an idle group sheds the runner before the next request comes.

For B342 there were two simpler ways, which were not built. Not to join transactions would hold a hot slot to one of them for each round trip.
To show a joined batch as one step would let `last` depend on how requests happened to be batched.
