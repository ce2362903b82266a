# B727: A script's changes reach a feed as one step

A model that tested requests across groups found this. Two seats came as two steps, in the wrong order.

**Cause.** Each round of borrowing had its own Return.

**Fix.** One Return ends all of a lender's loans. To borrow everything again in one round would need no new format, but could starve a script whose keys depend on a counter.

**Test.** `TestOneReturnEndsAllTheLoansThatAScriptHasFromAGroup` fails without the fix.

**Cost.** It takes effect at format level 11, once the upgrade is finished.
