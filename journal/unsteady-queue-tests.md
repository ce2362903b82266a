# Three unsteady tests of queues

Each was taken for a bug of the product until it was traced. Two were races in the tests, and one showed real bugs. All ran on four cores of a busy machine.

## TestAPausedNodeGivesNoItemToAClientThatLeftMeanwhile

It lost an item in one run of eight on release 1.2.0. We first suspected the rule that tells a client that has left from one that has only stopped sending.

But the test ignored what its pop returned. With a check of that, it failed in 5 runs of 60 on that release, and **each time the paused node had answered**, so the worker had the item.
The kernel gives SIGSTOP to one thread, and the others run on until that has its turn. The harness now waits until every thread has stopped, and the test fails with its own message if the node answers.
It also closes its connections itself, since a close on another goroutine could come after the node had resumed.

## TestALargeReplyThatIsCutShortGivesItsItemsBack

It hung in one run of eight, and in 3 of 35 here. We first suspected a lost wake-up, or a stall of TCP on its narrow connection.

The line on which it hung reads the first 1,000 bytes of a reply. In a run with a dump of the sockets, both were idle, the list still had its items, and the worker had received 30 bytes. That is the length of `-MOVED` with its slot and address.
The node's log said that it had given way as leader, because its writes of 1 MB were slow. So the cluster address was right to redirect, and the test waited for 970 bytes that would never come.
The test now follows `MOVED`, fails on any other error, and has a deadline.

## TestABusyWorkerAtAPlainAddressOutlastsARestartOfItsNode

It failed in CI, and only the last lines of that run were kept, so we cannot say which of these it met. Each has been shown by itself.

| Cause | Fix |
|---|---|
| A pop was under way at the stop | [B3014](bugs/3014-a-stop-handed-over-a-job-and-hung-up.md) |
| The last job outlasted the drain's second, which also ran while the node handed over its groups | [B3027](bugs/3027-a-drain-went-by-a-timer.md) |
| The node took over 0.8 s to start | [B3260](bugs/3260-a-slow-start-ended-a-worker.md) |
| One commit took over 0.8 s | B3029 |

The test had two races of its own, which we found by reading. It ended its program before the node was back, and the program then read its results from a closed port. It also took a failed count for 0, and could then stop the node before the worker had returned.
It now waits for ten more jobs after each restart, including the last, which asks more than before. Its patience is still the default.
