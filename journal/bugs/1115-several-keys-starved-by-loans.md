# B1115: A request for several keys starved behind loans of single ones

**Who found it.** A model that tested requests across groups, on real processes and with no fault. 0d1a02ad has it too.

**How it showed.** At round trips of 20 ms, eight clients each kept borrowing a key of their own from one group. An `MSET` or `MGET` of all eight got `TRYAGAIN` every time, even within their one slot.

**Cause.** A request ran only at a moment when none of its keys was lent. While it waited for one, younger Lends took the others.

**Fix.** A request that has to wait for a second time reserves its keys against younger Lends (L20 of spec/lending.md). Waiting once is usual, and changes nothing.

**Tests.** `group.TestARequestForSeveralKeysIsNotStarvedByLoansOfSingleOnes` and `group.TestKeysThatAreReservedBehindAStuckLoanAreSoonLentAgain`. Both of the tester's scripts pass.

**Cost.** A Lend of a free key can wait for up to 500 ms after an older request's latest try. Since a reservation lapses then, it helps less on links so slow that one loan takes longer.
