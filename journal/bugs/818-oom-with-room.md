# B818: A move no longer causes a false OOM

A model that tested moves found this. Writes across slots got `OOM` at a tenth of the limit.

**Cause.** The sum for a peer that shared no group was never cleared.

**Fix.** The sums of all known peers are cleared.

**Test.** `TestAPeerThatSharedNoGroupHasRoomWhenItJoinsOne` fails without the fix.

**Cost.** None is known.
