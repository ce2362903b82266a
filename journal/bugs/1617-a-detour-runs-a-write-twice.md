# B1617: a write on a detour ran twice

**How it showed.** A model that tested clients under random faults found pushes twice in their lists, in 3 of 11 runs, though no client had resent anything.
The one write that it traced was a script with a reply of 6,000 bytes. The proxy was cut off from a node, and connections were being reset.

**Cause.** A forwarder took any error about the token of a first attempt to mean that the token's time was wrong, and sent the write again under a new one.
But on a detour another forwarder answers, and that resends the attempt if it loses its connection to the leader.
If the reply was too large for the retry record, it passed on `UNCERTAIN this token has run`. Release 1.0 did not show the bug in the run below.

**Fix.** Both ends changed, so that either is enough for this error.

- A write gets a new token only if the error says that the last was too old or too new.
- A forwarder that has had another's first attempt in doubt answers with a plain `UNCERTAIN`, whatever is then said of the token. Its sender therefore keeps the token.
  This also covers a resend that is refused as too old while the original is still on its way.

**Wrong guesses.** The first runs doubled their writes during a split and near a planned stop, so the handoff of retry records and a new leader's overlay were read first. Neither was at fault.

**Tests.** `forward.TestAFirstAttemptIsSentUnderANewTokenOnlyIfItsTimeWasWrong` and `TestAFirstAttemptThatWasResentGetsNoErrorAboutItsToken`.

On real processes, 16 clients sent such a script through a proxy for 8 s. The leader dropped the proxy's packets, and reset 2% of the others to its cluster address.
Of about 6,000 writes, 38 ran twice before the fix and none after it. None ran twice without the resets.

**Cost.** Those writes now get `UNCERTAIN this token has run`, as they do without a detour. In that run 40 did.
