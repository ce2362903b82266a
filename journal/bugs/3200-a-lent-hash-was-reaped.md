# B3200: a lent hash was reaped

**How it showed.** A model that tested the core found it. A hash under a feed had an expiry, and so had all of its fields. Just before both ended, a script of another group made the hold lasting and sold the seat.
The script succeeded and its order was there, but the hash was gone. About 3% of the sales that came so late were lost.

**Cause.** A loan protects a key by taking its expiry away. While that entry is uncommitted, the reaper still finds the key by its committed expiry, and then asks the overlay whether it is owed.
When fields got expiries, that question was widened to hashes whose fields have all lapsed, which a loan does not prevent. So the key was removed, and the Return found no hash to write to.
A write to a neighbour that expired at the same instant reaped it in the same way.

**Fix.** The question is about the key's own expiry again. Only the two callers that know a key not to be lent go by its fields: a write to that key, and the reaping of fields. It costs nothing.

**Test.** `group.TestALentHashIsNotReaped`, with both ways of being reaped.
