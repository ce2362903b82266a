# B1364: a request that ran again paid for its reply again

**Who found it.** The model that [reviewed lending](../lending-review.md), by reading. It was shown only in a test of the group. On real processes, one `MGET` of 15 MiB across groups still just fitted.

**How it showed.** A request across groups was refused for lack of room, though its reply needed only two thirds of that.

**Cause.** Such a request runs at least twice, and so does one that meets a lent key or runs in slices. Each run's reply and messages were charged to the connection, and all were given back only at the end.

**Fix.** The runner has the budget give back what it has spent, whenever a batch begins again.

**Test.** `group.TestARequestThatRunsAgainPaysForOneReply`.

**Cost.** None is known.
