# B941: a read-only user's `Eval` failed if the Go client had to resend it

**Who found it.** A model that worked on the forwarder, following an earlier lead. It has been shown in package `front`, and not on real processes.

**Cause.** The client gives every `Eval` a token. For a read-only user, a node runs a first attempt as `EVAL_RO`, but answers a later one with `NOPERM`, so the call ends as unknown.
That is on purpose: the user may have been allowed to write at the first attempt, and a read would ignore that attempt's record.

**Fix.** The client asks for its role as it first connects. If that is read-only, it marks every attempt of a script with a new bit in the mode of `BATCH`. A node runs such a batch only as a read, so a resend is safe.
If the user has been promoted, the node refuses it, and the client begins again without the mark. A client whose user is demoted learns that from its first `NOPERM`.

**Options not taken.** To look up and record the token would let a reader fill the log and fetch writers' replies. To send `EVAL_RO` needs no change to the protocol, but the client would never learn of a promotion.

**Test.** `front.TestAReadOnlyUserMayResendAScriptAndMayWriteOncePromoted`. It replaces a test that resent an unmarked script, which must still be refused.

**Cost.** The protocol has one more bit. A node of release 1.0 refuses it, so a reader's script takes two round trips there, and still has this bug. `Dial` takes one more round trip if it has a user.
