# B70: a request that times out is answered just after its 2 s

**Open.** It costs milliseconds, and no answer is wrong.

**How it showed.** With every disk hung, 32 of 32 writes got `UNCERTAIN` after more than 2 s, by 3 to 23 ms where that was logged. Under load, the longest waits of the second auditor were 2.03 to 2.11 s.
The promise is an answer within 2 s.

**Cause.** `group.Deadline` is the whole 2 s, and it is looked at only at the next tick, 20 ms on. A long turn of the loop adds to that.

**Fix.** None was tried. A deadline of 1.8 s would leave slack.

**Tests.** `group.TestARequestIsAnsweredWithin2s`, marked as expected to fail, and the audit's case of this number.
