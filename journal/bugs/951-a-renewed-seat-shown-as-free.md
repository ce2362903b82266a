# B951: `Desk.Watch` showed a seat as free that was still held

**How it showed.** A model that read the fix of B809 suspected it, and a test with a stand-in store showed it.

**Cause.** When one seat of a hold expired, the watcher freed every seat with the same value. But one of them may have been given a longer life.

**Fix.** It reads those seats first, and leaves any that still has the value.

**Test.** `booking.TestASeatThatStillHasAnExpiredHoldsValueIsNotShownAsFree`.

**Cost.** One read, when the feed has told of only part of a party. A renewed seat that is changed again before that read shows as expired, and then gets its change.
