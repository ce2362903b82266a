# B735: borrowed keys stayed locked while one leader could not reach another cell

**Who found it.** A model that tested a record of requests against every promise, on real processes of 0d1a02ad.

**How it showed.** Ten nodes formed two cells. While journeys ran, their home's leader lost its links to the other cell. After 25 s both groups took writes, but a plain `MGET` of the second train's seats still got `TRYAGAIN`.

**Cause.** A letter went only to members of the group that it was for, and a node passed on only letters for its own groups. So no Return left, though the home's four followers reached the lender.

**Fix.** Any node passes a letter on, and a letter may be passed on twice, which allows for a member of each group. A leader that has heard nothing from a group for 200 ms sends a repeated letter to all the members of both groups.
Each node then answers through the one that brought it the latest letter. The count of relays travels in a field that the last release ignores, and its nodes pass letters on as they did.

**Tests.** `sim.TestALeaderThatIsCutOffFromAnotherCellStillBorrowsThere`.

**Cost.** While a group is silent, each node that has letters for it makes up to 20 searches a second, of about 25 messages each. A large letter makes the next search wait longer.
