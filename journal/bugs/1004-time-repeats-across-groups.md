# B1004: scripts at different homes got the same TIME

**Who found it.** A model that tested the fix of B774, on real processes with clocks 20 ms apart.

**How it showed.** A rate limiter that names requests by `TIME` admitted 1,044 against a limit of 1,000, if its key was borrowed.

**Cause.** Each leader counts its own microseconds from 0 in each millisecond, so two homes often gave the same ones.

**Fix.** From format level 11, a lender's answer and a script's Return carry the sender's `TIME`, and the receiver goes on from the later one. So scripts that write one key get ever later times.

**What is left.** A clock that is over 250 ms ahead is not followed, and a new leader does not know the last one's count.

**Test.** `group.TestScriptsThatWriteOneKeyGetDifferentTimesAtAnyHome`.

**Cost.** About ten more bytes in those letters. A script's `TIME` may be up to 250 ms ahead of its leader's clock, if another's is.
