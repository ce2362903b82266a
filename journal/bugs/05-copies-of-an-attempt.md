# B5: one call of the Go client applied twice, and a write that was "not done" was done

Found by an independent review of `8d8a9ea`.

**How it showed.** The network repeated an attempt that a node had turned away. The copy ran, after the call had ended as
not done, or had succeeded with a new token.

**Cause.** The client took any attempt that was turned away for dead. That holds only of one marked `FIRST`, which its own
connection lets in once, and no other at all. Resends were not marked, nor was a write that left before its connection had a ticket.

**Fix.** One rule: a write is in doubt, for good, unless every attempt so far was marked and turned away. While it is not in
doubt, each attempt has a new token and the mark, so the rule that renewed a token after 5 s is gone. A connection gets its
ticket before it carries a call. A command that no node would read is not done, and is not sent.

**Tests.** `dispatch.TestOutcomes`, `dispatch.TestATokenIsRenewedOnlyIfNoCopyCanRun`, `dispatch.TestAWriteThatWasNotMarkedIsNeverNotDone`,
`dispatch.TestOnlyATokensFirstAttemptIsMarked`, and the four reproductions in `e2e/clients/copies_test.go`.

**Cost.** The ticket comes in the round trip that names the cluster. A write within 2 words or 50 bytes of the largest that a node reads has no room for
the mark, so an error leaves it unknown.

**Review.** An independent review found two holes, both now mended. A node looked at the user's role, and at `MULTI`, before it looked at the mark. So a copy
of an attempt that got `NOPERM` ran once the user could write, and an attempt got `NOPERM` though its copy had just run. The mark now comes before any
refusal (`front.TestAFirstAttemptRunsOnlyOnceThoughItsUsersRoleChanges`). And the client took the error with which a node hangs up for the answer to its next attempt, of
which a copy may have run just before. That is now a lost connection (`dispatch.TestOutcomes`), so a call whose user is removed meanwhile fails only at its deadline.
Reading found no way past the pipeline's bar, a restart, a replayed connection, a session, or the limits on size.
A second review read these mends, and found nothing to change.
