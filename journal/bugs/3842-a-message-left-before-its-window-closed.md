# B3842: a message left before its window had closed

**Who found it.** A model that tested [ordered cuts](../ordered-cuts.md).

**How it showed.** Two cells were 60 ms apart. A transaction made a sale and published it, and a subscriber then wrote a receipt in the other cell. All 16 restores had a receipt without its sale, and exited 0.

**Cause.** Only replies waited for the window. Messages leave as soon as any replica applies their entry.

**Fix.** A leader that applies such a message from after the mark, before the window has closed, gives the window up, so the cut is loose. No follower applies it sooner.
To hold the messages would need the window at every follower, which applies entries on other threads, and each of those would have to vouch for the cut.

**Cost.** A group that publishes all the time, and commits faster than its window lasts, makes most cuts loose. Their restores say so, and exit 3.

**Test.** `group.TestAMessageThatLeavesInAWindowGivesItUp`. The script that found it now gets status 3 for seven times of eight. The first restores the last ordered cut, from before any sale, so the script had to take a missing key for 0.
