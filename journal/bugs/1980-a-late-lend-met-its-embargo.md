# B1980: a late request for a loan crashed the lender

**How it showed.** In [the audit's journeys](../check-of-several-loops.md), a node panicked with an index out of range while others were being killed and restarted. It lost nothing, and served again once it was started. No release had the bug.

**Cause.** A script that finds an undeclared key borrows from one group in two rounds. If its write is under [an embargo](../embargoes.md), the Return ends both loans and locks all their keys again, under the name of the first.
A late copy of the first Lend took that embargo for its own loan, and tried to show two keys where it had asked for one.

The test of repeated letters had one round, and so the two lists had the same length.

**Fix.** A Lend that meets its own attempt's embargo gets no answer. That attempt has its outcome, so nobody waits for one.

**Cost.** None.

**Test.** `group.TestALateLendThatMeetsItsOwnEmbargoGetsNoAnswer`.
