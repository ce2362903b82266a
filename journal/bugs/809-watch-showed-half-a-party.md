# B809: `Desk.Watch` showed half a party as free

**How it showed.** Found by a model that tested the clients. When a thousand parties expired together, hundreds of updates had part of one.

**Cause.** The store bounds its search for the rest of a party, so in a crowd it reports them apart.

**Fix.** A hold has a value of its own and ends on a whole train at one instant. So the watcher frees every seat with an expired hold's value at once. An unbounded search in the store would hold up its loop.

**Test.** `booking.TestAPartyExpiresInOneUpdate`.

**Cost.** One pass over the train's keys for each update that has an expiry.
