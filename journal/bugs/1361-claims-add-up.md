# B1361: a blocked pop waited 500 ms for each stuck move before it

**Who found it.** The model that worked on [B1360](1360-a-slow-move-is-overtaken.md), by reading. The fix of B729 caused it, so no release has it. It was shown only in a test of the group.

**How it showed.** Twenty moves whose lender was silent stood before a `BLPOP`. The item stayed in the list while each of them had its turn, which adds up to 10 s.

**Cause.** When one claim lapsed, the next move in the line made a new one.

**Fix.** A move that is woken by a lapse makes no claim.

**Test.** `group.TestAPopBehindManyMovesWaitsForTheirSilentLenderOnlyOnce`.

**Cost.** After a lapse, the remaining moves of that line all borrow at once, and the first to get its loan takes the item.
