# B738: SORT follows its key's tag in a transaction across slots

A model that tested requests across groups found this. `SORT` was refused, and the rest committed.

**Cause.** The pattern was compared with the batch's slot.

**Fix.** It is compared with the key's, and its keys are borrowed as a script's undeclared ones are.

**Test.** `TestSortFollowsThePatternsOfItsOwnKeyWhereverTheHomeIs` fails without the fix.

**Cost.** That takes a further round of borrowing.
