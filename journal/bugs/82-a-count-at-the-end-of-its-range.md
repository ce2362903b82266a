# B82: the checker was inconclusive on a count at the end of its range

Found by an independent review of B79's fix.

**How it showed.** In the review of [B79](79-a-count-that-rises.md), one of 40,000 small histories that count near ±2^63 got no verdict. The first search found no order, and the second search found one.

**Cause.** Where a key's start is unknown, the search tries each number from which the unseen increments lead to one that was found. It left out the unanswered ones, since to start elsewhere does as well.
But that start may lie beyond the range. No verdict was wrong, as the second search must agree. The flaw is older than B79.

**Fix.** Unanswered increments count too, on a key whose numbers are within their reach of the range's end.

**Test.** `check.TestACountAtTheEndOfItsRangeIsDecided`. Of 200,000 such histories, all now have Porcupine's verdict.

**The limit.** Where the unseen increments add up to 2^62 or more, a core may not be shrunk to the end, and says so.

**Review.** An independent review read the fix, and found nothing: it only adds starts to try, and rounding does not hide the end of the range from a small reach.
