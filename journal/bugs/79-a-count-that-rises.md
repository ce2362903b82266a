# B79: the checker was inconclusive on a count that only rises

Found by an AI model, following a lead.

**How it showed.** 200 clients added 1 to 4 to one key, and 5% timed out. With 100,000 operations of a correct store there was no verdict in two minutes, nor with 20 clients.
The checker promises to finish on 200 clients and one key. Beside it we found that a store which loses increments got no verdict either, even if all added 1.

**Causes.** Between two numbers that clients saw lies a gap, which unanswered increments must fill. The search took the latest, whatever its size. So it passed the next number, or spent the small ones that a later gap needed, and found out thousands of moves on.
And where two increments had found the same number, it tried every way to spend the unanswered ones before it would say so.

**Fix.** It takes increments that add up to just the gap, the largest first. That is a suggestion, so no verdict rests on it. And on a key that only rises, an increment contradicts another that found the same number,
and any operation that found a number which it skipped. That is known before the search begins; the second search still confirms each core.

**Tests.** In `check`: `TestACountThatRisesBySeveralAmountsIsDecided` and `TestALostIncrementIsFoundAmongUnansweredOnes`.
Of 96 correct histories of 50,000 operations, with 3 to 20 amounts, 5 or 200 clients and 5 or 20% unknown, each took 0.2 s at most. The largest that fits, with no look at the sum, left most undecided where the amounts were 2, 3 and 7.

**Cost.** Eight bytes for each operation on such a key, if any increment of it is unanswered.

**The limit.** A count that also falls, expires or is set gains nothing; [docs/checker.md](../../docs/checker.md#what-is-decided-and-what-is-not) says what is decided there.

**Review.** An independent review found the new contradiction sound, by reading and with histories aimed at it: several amounts, lost increments, conditions, negative starts, and now and then a set, a delete, an expiry or a step of 0 or less.
`TestAgreesWithPorcupineOnCountsThatRise` plays those, and fails if the comparison is off by one or expiry is ignored. 50,000 had Porcupine's verdict and a minimal core, 30,000 agreed as streams,
and 150,000 each held with clock errors and for the second search. Numbers near ±2^63 showed [B82](82-a-count-at-the-end-of-its-range.md).
