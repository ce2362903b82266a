# B724: A write of an unchanged hash field breaks a watch

A model that tested requests across groups found this. Two rival transactions both committed.

**Cause.** Watches go by effects, and such a write had none.

**Fix.** Hashes always write, and so does an `LTRIM` that removes nothing. To forget the watch without an effect would not reach a lender.

**Test.** `TestAWriteThatLeavesAKeyAsItWasBreaksAWatch` fails without the fix.

**Cost.** Such writes are logged, and a feed reports those to hashes.
