# B23: the Go client overflowed its stack, and `Close` left a connection

Found by an independent review of `8d8a9ea`.

**How it showed.** A `Finished` that started a call at `PendingMax` ended the program, and so did a long session whose calls were
all over. A write that was stuck in its socket outlived `Close`. A caller who started its call again after every error also kept `Close` waiting.

**Cause.** A call could end on the stack that started it, and its end starts others. It also held its place until `Finished` had returned.

**Fix.** A call never ends on the stack that starts it. It gives up its place before `Finished`, and one that is refused never holds
a place. `Close` does not wait for calls that begin after it, and closes every connection.

**Tests.** Those of `client/ending_test.go`.

**Cost.** A call that ends before it is queued waits its turn for one goroutine. `Finished` is no longer called within `Go`.

**Review.** An independent review found that the fix took a goroutine for each refused call, without bound: with `PendingMax` at 10, a caller who outran a `Finished` of 10 µs
made 347,000, with 1.3 GB of stacks. They now wait for one goroutine (`dispatch.TestRefusedCallsTakeNoGoroutineEach`). `Go` never blocks, so such a caller's own calls still
pile up until `Finished` has seen them. `Close` was raced 300 times with `Go` and sessions, under the race detector: every call ended once, and no goroutine was left.
A second review read these mends, and found nothing to change.
