# B70: a request that timed out was answered just after its 2 s

Found by the independent check of the promises.

It cost milliseconds, and no answer was wrong.

**How it showed.** With every disk hung, 32 of 32 writes got `UNCERTAIN` after more than 2 s, by 3 to 23 ms where that was logged. Under load, the longest waits of the second auditor were 2.03 to 2.11 s.
The promise is an answer within 2 s.

**Cause.** `group.Deadline` was the whole 2 s, and it is looked at only at the next tick, 20 ms on. A long turn of the loop adds to that.

**Fix.** The deadline is 1.8 s. The rule that refuses writes too large for the links (`leading.answerTime`) moved with it.

**Tests.** `group.TestARequestIsAnsweredWithin2s`, and the audit's case of this number.

**Cost.** A request that needs between 1.8 and 2 s now gets an error. A loop that is held up for over 180 ms is still late.

**Review.** A sole node listens for 2 s after a start, so a request in its first 200 ms now times out. Two scenarios were changed to wait that long before they read, and so would have missed an answer that came too early.
An independent review had them read at once as well. The answer is due when it always was, and the planted bug is still caught.
A second review compared that with the scenarios as they first were, and found it as strict: a read goes out at once, every answer is checked, and one is due within 2 s of the start.
