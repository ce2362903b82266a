# B1821: an item is lost if its reply is lost on the way to its client

This bug is open, and [no server can cure it](../incurable.md#b1821-a-reply-is-lost-on-its-way-to-a-worker). It is what remains of [B1614](1614-a-pop-commits-after-its-client-left.md).

**How it shows.** A worker's timeout runs out after the reply to its pop has been written, and before it has read that. Or the process that holds the reply dies. The job is then neither in its queue nor with a worker.

**Why it is open.** The cluster sees the same if the worker has read the job and is running it.

**Test.** `sim.TestAJobWhoseReplyCrossesItsWorkersTimeout`, marked as expected to fail.

## Two cases that were choices

**A client that hangs up within 150 ms** was answered, since it might only have stopped sending. It is now sent one byte of the reply first, and a closed socket resets the connection before it has the rest.
The test is `queues.TestAClientThatHangsUpAtOnceLosesNoItemAndOneThatOnlyStopsSendingGetsIt`.

**A forwarder that died before its leader could answer** lost its items. The leader now [withdraws the pop](../giving-back-any-pop.md#a-forwarder-that-has-died).
The tests are `queues.TestALeaderGivesBackWhatItCouldNotSendToADeadProxy`, those in `command/withdraw_test.go`, and `forward.TestAPopThatHasComeRoundIsWithdrawnUnlessItsClientChoseTheToken`.
