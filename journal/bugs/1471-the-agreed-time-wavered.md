# B1471: with a leader's clock 20 to 40 ms off, absolute expiries did not read back

**Who found it.** A model that tested the fix of [B1363](1363-a-fast-clock-ends-a-hold-early.md), which had moved the fault there from skews of 250 to 500 ms.

**How it showed.** `PEXPIRETIME` differed from the `PXAT` by 2 to 4 ms in up to a third of cases, and `PEXPIREAT` with `GT` or `LT` took the same time for another.

**Cause.** A node's idea of another's clock wavers by a millisecond, and at such a skew the agreed time wavers twice as much. The leader followed that in every turn.

**Fix.** A leader goes by its own clock and an offset, which it changes only when that is over 5 ms out.

**Test.** `group.TestAnAbsoluteExpiryReadsBackThoughTheOtherClocksSeemToWaver`, and the finder's script.

**Cost.** A leader's time can be 5 ms further from the middle clock.
