# B737: Copying a borrowed key does not lengthen its life

A model that tested requests across groups found this. A key of 2 s lived for over 10 s.

**Cause.** The home noted which expiries were given, and not to which keys.

**Fix.** It notes the key. The target of a copy or a rename still gains the time of the loan.

**Test.** `TestCopyingABorrowedKeyDoesNotLengthenItsLife` fails without the fix.

**Cost.** None is known.
