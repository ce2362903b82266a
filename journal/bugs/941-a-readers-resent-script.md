# B941: a read-only user's `Eval` fails if the Go client has to resend it

**Who found it.** A model that worked on the forwarder, following an earlier lead. It has been shown in package `front`, and not on real processes.

**Cause.** The client gives every `Eval` a token. For a read-only user, a node runs a first attempt as `EVAL_RO`, but answers a later one with `NOPERM`, so the call ends as unknown.
That is on purpose: the user may have been allowed to write at the first attempt, and a read would ignore that attempt's record.

**Options.** To look up and record the token would let a reader fill the log and fetch writers' replies. The client could learn its role as it connects, and send `EVAL_RO` with no token, but must then notice a promotion.

It is open, and neither has been built. `front.TestAReadOnlyUserMayResendAScriptThatOnlyReads` shows it, and is marked as expected to fail.
