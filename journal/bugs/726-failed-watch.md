# B726: A WATCH that was turned away counts for all its slots

A model that tested requests across groups found this. A transaction on the second watched key ran unguarded.

**Cause.** The connection noted only the first slot of the last failure.

**Fix.** It keeps a set of slots.

**Test.** `TestEverySlotOfTheWatchesThatWereTurnedAwayAbortsATransaction` fails without the fix.

**Cost.** None is known.
