# B2330: a busy loop held up every sync on its machine

**How it showed.** Near capacity, the slowest 1% of syncs took about 4 ms, and a typical one 0.5. They came at all five nodes of a machine together, so no majority could go round them.

**Cause.** The kernel finishes a durable asynchronous write on a thread of its own, on the core that takes the disk's interrupts. That core was a loop's seat.
The kernel's thread waited there until the loop rested, or until the first tick of the scheduler after the loop's time slice. Ticks were 4 ms apart.

**Fix.** A loop that has its seat to itself asks for a slice of 20 ms. Linux, from version 6.12 on, lets a thread with a shorter slice interrupt it at once. That ends most of these waits, but syncs are slow for other reasons too. [The journal](../the-slowest-writes.md) has the measurements.

**Test.** `poll.TestOnlyALoopThatHasItsSeatToItselfHasALongSlice` checks the slice, and fails without the fix. The wait itself is timed only by the benchmark.

**Cost.** Any other thread that wakes on a loop's core now interrupts it too.
