# B932: MEMORY USAGE left out the elements of a borrowed collection

**Who found it.** `group.TestItMakesNoDifferenceInWhichGroupAKeyLies`, when it was new. It was not shown on real processes.

**How it showed.** In a transaction or a script whose home was another group, `MEMORY USAGE` gave a set the size of its key alone.

**Cause.** The size counts committed elements, and a borrowed copy is never committed.

**Fix.** The copy's elements are added up. That is an estimate too, and for a large collection it need not be the lender's.

**Tests.** That one, which failed before the fix, and `group.TestTheSizeOfABorrowedCollectionCountsItsElements`.

**Cost.** One more walk over a collection that has just been copied.
