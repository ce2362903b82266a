# B1060: over slow links, one write made most reads of its key across groups fail

**Who found it.** A model that tried to break the fix of [B734](734-read-across-groups-starves.md), which caused it. No release has it.

**How it showed.** At round trips of 100 ms, 60 clients each read a key of their own and a shared one in another group. After one write to that, 83% of their reads got `TRYAGAIN` for over 10 s.

**Cause.** Every read in flight learnt of the change after over 300 ms, and so borrowed the key. Loans are exclusive, so they queued and ran out of time, and then each borrowed at once when it came again.

**Fix.** A read borrows early only if it learns of the change after 600 ms. Until then it has time for all of its 13 round trips, of which it has made 5.
And of a home's reads of one key that are under way together, only one borrows early. The others peek again.

| Round trip | Reads that failed in the 10 s after the write | With 0d1a02ad |
|---|---|---|
| 100 ms | 0 of 1,115 | none, by the finder's runs |
| 150 ms | 34 of 688 | 0 of 736 |
| 200 ms | 42 of 547 | 38 of 551 |

**What is left.** At 150 ms, the one early loan still delays other reads in flight past their deadline. The cure is a loan that reads can share, which needs a change to the letters and the model, and was not tried.

**Test.** `group.TestOneWriteDoesNotMakeACrowdOfFarReadersBorrow` failed before the fix.

**Cost.** Several slow readers beside a steady writer take turns to borrow, so one may get `TRYAGAIN` more than once.
