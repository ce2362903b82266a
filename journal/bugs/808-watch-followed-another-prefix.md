# B808: `Desk.Watch` stayed silent on the feed of another prefix

**How it showed.** Found by a model that tested the clients. After the first example of the page on feeds, a watcher of `{t1}:4A` never heard of its sale.

**Cause.** Watch took any stream of the right name for its feed.

**Fix.** `XINFO FEED` gives a feed's prefix, and Watch requires that it covers every key. Otherwise it sends `FEED`, which says what is wrong. Sending `FEED` always was rejected: a user who may only read could check nothing, and a narrower feed that does cover the train would stop working.

**Test.** `feeds.TestWatchTakesOnlyAFeedOfTheWholeTrain`.

**Cost.** One more round trip for each whole train. A watcher who may only read, or whose feed has a longer prefix, needs nodes of this release.
