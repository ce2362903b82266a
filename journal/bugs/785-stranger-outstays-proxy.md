# B785: a stranger stayed at a proxy for minutes

**How it showed.** It was found by a model that tested the guards. With one node paused, 400 wrong passwords in one write kept a connection open for over 25 s, and kept the proxy from exiting.

**Cause.** `awaitLogin` asked the cluster about each password that it had read. It met its deadline, an eviction or a shutdown only at its next read or write.

**Fix.** It sends the replies so far before each question, and gives up if it cannot.

**Test.** `front.TestTheClusterIsNotAskedAboutAStrangerWhoseConnectionHasEnded`.

**Cost.** None.
