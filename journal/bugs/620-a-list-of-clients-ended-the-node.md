# B620: `CLIENT LIST` could end a node

**Fixed.** No release had it, and no answer was wrong. Any user could cause it, at any address that had 128 connections or more. `CLIENT KILL` had the same fault.

**How it showed.** A model's [review](../review-of-threads.md) found it by reading. A real node with 500 connections then ended at the seventh `CLIENT LIST`, with
`fatal error: coro: OS thread locking must match locking at coroutine creation`.

**Cause.** Those commands look at 128 connections in each turn, and kept their place with `iter.Pull`, which is a coroutine.
A poller ties its loop to a thread while that is busy, and unties it when it is idle. Go ends the process if that has changed since a coroutine was made.
The tests of `front` missed it because their poller has no pace, and so never ties its loop.

**Fix.** The first turn copies the list of connections, which costs less than the pass that each tick makes over them.
The same node then answered 2,235 lists in 15 s. No other code on a loop makes a coroutine.

**Test.** `front.TestAVisitOutlastsTheLoopsBecomingBusy` ends the test's process without the fix.
