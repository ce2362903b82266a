# B225: a flood of slow scripts moves leaders on a starved node

**Mended.** It cost time, and no answer was wrong. Full runs of the tests showed three symptoms, which had three causes.
To reproduce them, we ran the tests of `e2e/scripts` two at a time on three cores, beside nine busy loops.

## A tiny script ran out of time

A script's 100 ms went by the process's CPU clock. A virtual machine counts stolen time and its own freezes in that clock, and the clock also has every other thread's work.
This was inferred from the code and the failures, since we cannot make the host steal time.

No clock can tell work from a stall, but the guards bound the work between two polls. So the script now reads the plain monotonic clock as it polls, and a stretch between two readings
counts for at most 15 ms. It takes seven separate stalls to stop a script, and one with short strings that polls fewer than 28 times cannot be stopped at all. The background timer and its system call are gone.

- **Reading the clock at every poll** made an empty loop 45% slower (97 to 141 µs for 1,000 passes). It is now read at every fourth.
- **With 15 ms for every stretch,** sums of numerals of 1 MB ran for 0.33 s, because each stretch really took about 40 ms. Once a run has a string of over 64 KiB, each poll is a stretch of up to 35 ms.
- **A search for a pattern never polls.** A timer watches it, but only if its worst case is over 500,000 steps. A stall of that one thread during such a search still counts in full.
- **Counting the work itself** was rejected. A poll can stand for 100 ns or for 40 ms, and `unpack` takes a millisecond with no data at all, so any floor of polls let some script run for seconds.

Tests: `sandbox.TestAFewStallsOfAnyLengthStopNoScript`, `sandbox.TestAScriptOnAStarvedNodeEndsLongBeforeAnElection`.

## Leaders moved

We had guessed that one script held the loop for 400 ms. Going by the wall clock ended that, but two floods of seven still moved leaders. A log of the turns showed none over 210 ms,
but four or more of them back to back: 105, 139, 112 and 83 ms, and then an election. A turn had at most one tick, and a heartbeat goes on every fifth, so five long turns sent one between them.
They came back to back because each connection's first slow request is a surprise, and because the rest after one went by its estimated time, which had passed when the turn ended.

Now the rest goes by the turn's real length. A turn that follows a long one first makes up the ticks for a heartbeat and sends it, and only then runs requests.
A first version ran no request at all in that turn, which made quick requests wait for nothing.

Tests: `engine.TestHeartbeatsLeaveBetweenAnyTwoSlowRequests`, `pace.TestARestGoesByTheRealLengthOfTheTurn`.

## Other commands of a forwarder ran out of time

This did not show in three starved runs, so the cause is from reading the code. When any connection to a node was held up for 300 ms, the Go client moved all its calls for that node to one lane for each group.
That put other commands behind the flood again. The forwarder's connections for scripts now have lanes of their own.

The starved runs also showed another client's first script waiting for 5.5 s, behind a flood of scripts that are slow to compile. Scripts of up to 4 KiB now have a compiler of their own.
