# B3098: wrong replies were thrown away

A model that tested the programs which give verdicts had a relay answer 37 reads with over 4 KiB, or with two replies. `bench backend` counted no failure, and said valid.

**Cause.** It took those for a broken connection, and asked again.

**Fix.** The first reply is judged like any other, and the surplus is a problem of the run. An error is no surplus, since a store may send one as it hangs up.

**Cost.** None.

**Test.** `tools.TestTheBackendLoadCatchesEachKindOfWrongReply`.
