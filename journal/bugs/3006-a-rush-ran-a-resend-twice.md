# B3006. In a rush, a write that was resent at the next node ran twice

**Found by:** a model that tested the system's limits.

**How it showed.** Three overloaded plain addresses had 2,500 connections each. Clients that timed out after 1.3 s and resent at the next node booked twice, 17 to 334 times in 20 s.

**Cause.** No node was warned of a lone write, since that is answered within 0.9 s. But the patience bounded only when the answer was ready, and the reply then [waited in the fair queue](3011-a-reply-waited-out-the-rush.md).

**Fix.** Replies no longer wait there, so the client has no reason to resend. [Tallies](../copies-at-the-leader.md) also keep a write open until its reply has been acknowledged, so its leader refuses the copy if it is resent all the same.
With tallies alone the tester's case already passed, but we ran it on four cores, where it asks for five.

**Cost.** See B3011.

**Tests.** `front.TestAReplyDoesNotWaitOutARush`, and `sim.TestWritesRunOnceWhenTheirNodeFreezes` for a reply that never leaves.
