# B47: one leap of its clock stopped the Go client's writes

Found by an independent review of `8d8a9ea`.

**How it showed.** After one write with the clock an hour ahead, every write got `ERR` for an hour, though the clock was right again.

**Cause.** Tokens came from `uuid.NewV7`, whose times never fall while the process lives.

**Fix.** Tokens need to rise only on one connection, for `FIRST`, so each connection makes its own. One whose last token is over a
second ahead of the clock is replaced.

**Tests.** `dispatch.TestTokensAfterTheClientsClockLeaps`, `dispatch.TestTokensFollowAClockThatWasSetRight`, `dispatch.TestAConnectionsTokensRiseThroughASmallStepBack`.

**Cost.** When the clock is set back by over a second, the client reconnects, and resends what was unanswered.

**Review.** An independent review read it for leaps in both directions, also with writes under way, and found nothing.
