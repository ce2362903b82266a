# B3015: overtime removed jobs for nobody

**How it showed.** A model that tested storage found it. One script popped 44,000 jobs and returned 6 MB of payloads. Its client got "this token has run, but its reply was too large to remember", and the jobs were gone. Release 1.1.0 refused the script and kept them.

**Cause.** [The third fix of B788](788-stalled-jobs-stay-stuck.md) answers a long removal with `UNCERTAIN`, and finishes a copy of it in overtime. The copy's reply exists only in its retry record. Three kinds of sender could never get that:

- one with no token, as any stock client at a cluster address is;
- one whose forwarder made the token and gives up within 1.7 s, so that nobody ever repeats it;
- any whose reply is over the 4 MiB that a record holds.

**Fix.** The first two get no overtime. After a second they get the error that says that nothing was done, as in 1.1.0. The leader knows a forwarder by its label, and one that waits by the mark in its token.
For the third, the copy fails if its reply does not fit. That error is always recorded under the token, so the repeat gets it at once.

**What else we weighed.** The tester suggested committing if the reply is small, or has no strings. But a script may return the numbers of the jobs that it took, or the sum of the counters that it deleted, and the leader cannot tell.
Keeping the first caller waiting for six seconds would deliver the reply, but breaks the promise of an answer within 2 s, and stock clients would resend.

**Cost.** B788 is back for senders that cannot fetch a reply: a script that needs over a second, such as BullMQ's for 60,000 finished jobs, fails at every try. It still runs where the forwarder's patience is unlimited, or with a token at a cluster address.
A token that a client chose is also refused at a forwarder, since the leader cannot tell it from the forwarder's own.

**Other paths.** A reply that is withheld for lack of room, or is over 16 MiB, already undoes its write. A request that ended within its second of slices could still outlast a plain address, which is [B3404](3404-slices-outlasted-a-plain-address.md).

**Tests.** `group.TestThereIsOvertimeOnlyForASenderThatCanFetchTheReply` and `TestOvertimeRemovesNothingIfItsReplyIsTooLargeToFetch`. `TestOvertimeLeavesNoTraceIfItsLeaderGoes` now gives its request a token, without which it would have no overtime.
A first version tested the fit by whether the stored reply was a large value, and so refused every short one. The test of B788 caught that.
