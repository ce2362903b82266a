# B3763: a letter that panicked ended its process

**How it showed.** It is what the fix of [B1342](1342-a-panic-kills-each-leader.md) left, and [B1980](1980-a-late-lend-met-its-embargo.md) was a real case. No such panic is known now, so the tests plant one.
A panic in a letter between groups, or in a step of a handoff, ended the process with all its groups. The sender then took the same message to the next leader.

**Cause.** Those commands also change the leader's own memory, such as its index of loans, so undoing their draft was not enough.

**Fix.** All of that memory belongs to the leader's reign, and can be had again from the log. So [the reign ends](../../internal/core/group/spoilt.go), as it does when a group is fenced. The replica goes on leading, and begins another once its log is applied. The node logs the stack.

We first meant to have the leader resign. But the next one would meet the same letter, and the group would spend its time in elections.

**Cost.** For one commit, the group's requests get `CLUSTERDOWN` or are sent again, and its blocked clients begin a new wait. That repeats for as long as the letter is resent and panics, which for a Return is until the bug is mended. Its keys stay locked meanwhile.

**What is left.** A panic while an entry is applied still ends the process, on purpose. The state is then half changed, in memory that Go does not check, and every replica of the group would do the same.
To stop only that group, a node would have to keep its whole log, which all groups share, for as long as the group could write no checkpoint. We did not try that.

**Tests.** `group.TestALetterThatPanicsCostsOnlyItsReign` and `TestAStepOfAHandoffThatPanicsCanBeTakenAgain`.
