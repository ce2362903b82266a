# B728: XREAD with $ on a lent stream gets no earlier entry

A model that tested requests across groups found this. A reader got an entry that was acknowledged before it asked.

**Cause.** A run that had met the loan pinned its position from the old value.

**Fix.** A halted run pins nothing.

**Test.** `TestAReadFromTheEndOfALentStreamGetsNoEarlierEntry` fails without the fix.

**Cost.** None is known.
