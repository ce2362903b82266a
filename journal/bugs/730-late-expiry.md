# B730: A borrowed key's expiry does not read late

A model that tested requests across groups found this. An extension with `GT` was wrongly refused.

**Cause.** The life counted from when the batch ran.

**Fix.** It counts from the lender's Unix time, kept between the question and the answer. To count from the answer alone would leave the error of a slow lender. A key that takes the expiry over gets the latest possible one, so a wrong clock cannot shorten it.

**Test.** `TestABorrowedKeyKeepsItsExpiryHoweverLongTheHomeWaits` fails without the fix.

**Cost.** Lenders send their time from format level 11.
