# B1480: disks that crawl for over 30 s lose popped items

This bug is open. It is what [B1470](1470-log-time-ran-through-an-outage.md) left.

**How it shows.** A model that tested that fix made every sync take 3 or 7 s, for 45 s. Between 3 and 11 confirmed items reached no worker, and producers got `UNCERTAIN`.

**Cause,** by reading. Pops still commit, but even a repeat waits for the entries before it, and so outlasts its 2 s. Log time runs on, and expires the records before any reply can be fetched.

**Why it is open.** No fix has been tried. A repeat whose record is committed could be answered without that wait, or log time could stop whenever commits outlast a request's deadline.

**Test.** `open.TestCrawlingDisksLosePoppedItems`, marked as expected to fail.
