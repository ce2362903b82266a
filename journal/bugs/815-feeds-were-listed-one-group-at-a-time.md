# B815: the ledger asked one group after another

**How it showed.** Found by a model that tested feeds and the ledger. From 30 ms away, it found a new feed among 120 groups after 3.8 s.

**Cause.** Each answer named the slot for the next question. One failure also spoiled the whole list.

**Fix.** `Client.Feeds` asks for each range of its routes side by side, and still follows the answers within a range, so stale routes miss nothing. The follower reads the feeds of an incomplete list, but takes none for deleted.

**Test.** `changes.TestAGroupThatDoesNotAnswerNeitherStopsTheOthersNorMakesAGap`. Only the tester's script measures the time.

**Cost.** While a group is stopped, each listing waits out the client's timeout of 10 s.
