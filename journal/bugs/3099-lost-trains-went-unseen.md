# B3099: lost trains went unseen

A model that tested the programs which give verdicts deleted 5,758 keys of 6,502 during a run, on trains that the load did not come to again. `bench backend` said valid. The published figures rested on that verdict.

**Cause.** Only the answers were checked, so a loss showed only if a later request met it.

**Fix.** After each run it reads every train's counts, legs and records, and compares all of them with the model. That includes the records of holds that were refused, which must be absent. The same reading settles the scripts of unknown outcome.

**Cost.** The reading is outside the measured time. The user needs `HGETALL` and `MGET`.

**Test.** `tools.TestTheBackendLoadCatchesALossThatNoRequestComesTo`.
