# B3096: a late write was blamed on a sound store

A model that tested the programs which give verdicts cut the network for 4.5 s between two rates. A script timed out, its kernel delivered it 6 s later, and the checker said that a write had run twice.

**Cause.** The checker waited for one timeout, read the booking's record, and took the script as not done for good. That was a guess from timing.

**Fix.** A script that has not been seen to run stays unknown, and every later check asks about it again. A train with such scripts is read until its version is the same before and after. The wait is gone.

To reset the connection would not stop a script that a proxy already holds. To write a fence into the record would have added a read to every hold, and so changed the load.

**Cost.** None.

**Test.** `tools.TestTheBackendLoadLetsWritesThatTimedOutRunMuchLater`.
