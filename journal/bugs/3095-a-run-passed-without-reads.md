# B3095: a run passed though a kind of request never worked

A model that tested the programs which give verdicts gave `bench backend` a user that could not run `HDEL`. Every refund failed, and it said valid. So it did if every read failed.

**Cause.** It asked only that one script had changed something. `tappet bench` had been mended for the same mistake, but the two loads count their requests apart.

**Fix.** A run has a problem if it sent requests of some kind and none was answered. Both programs now call a run with such a problem inconclusive. `tappet bench` used to print "valid" above the problem, though it exited 1.

**Cost.** None.

**Test.** `tools.TestTheBackendLoadCatchesEachKindOfWrongReply`.
