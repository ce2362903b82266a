# B330 to B337: from a close reading of `tappet recover`

A model that had not written the code found these on the day that it was written. No release has them. [review-of-recovery.md](../review-of-recovery.md) says what else it tried.

## B330: a backup could be written over slots that had just been handed over

A taker with no survivor is founded closed, and then filled from a backup. Handoffs pass a closed group, so a sound giver could complete one meanwhile.
The table of slots then sent the backup's older keys after them, over writes that no failure had touched.

**Fix.** A group begins no copy while it is being filled in place. **Test.** `handoff.TestATakerGetsNoSlotsUntilItHasBeenFilledFromABackup`. The race was not provoked on real processes.

## B331: a survivor that had missed a split dropped the last copy of some keys

Rule F5 has an old log drop the slots that the table gives to another group. It did so even if that group had neither a survivor nor a backup.

**Fix.** The source refuses, and says how `tappet salvage` turns its directory into the backup that is needed.
We did not give the slots back to the old group, because that would be a second way to change the table. **Test.** `rescue.TestASurvivorThatMissedASplitKeepsAllItsKeys`.

## B332: a Take that was only in a log was missed

The survey asked what each replica had applied, but a recovery applies all of the newest log. If that held a Take, and the giver's survivor lacked the Give, both groups served the slots.
If it held a Drop, and the taker's survivor lacked the Take, neither did.

**Fix.** A replica also reports the handoffs in the rest of its log. They count for the source of a lost group. For a group that is not lost, the command fails until that has committed.
**Tests.** `rescue.TestATakeThatIsOnlyInALogCountsIfThatLogWillBeApplied` and `kv.TestATakeOrADropShowsInEntriesBeforeTheyAreApplied`. This was found by reading, and not provoked on real processes.

## B333: a handoff under way kept an old log's tenures

The slots of such a handoff were left as they were. If the giver's log had missed the earlier handoff that brought them, it could neither serve nor give them, for ever.

**Fix.** Only a Give of the same handoff is left alone. **Test.** `kv.TestAnOldStateIsFittedToTheTableOfSlots` has three new cases.
Two of its old cases changed with the rule: the giver now takes slots that are still to be given, and the taker drops what it had staged, which the next copy would discard anyway.

## B334: a second run gave up a node that the first had just let in

The command was killed after the map had admitted a newcomer, and was run again before that had started. It counted as down, and was fenced for good.

**Fix.** The survey fails while a node of the map is still among those that ask to join. **Test.** `rescue.TestANewcomerThatHasYetToStartIsNotTakenForLost`.

## B335: an empty node under a lost node's name was removed again

A lost node is leaving, and a successor inherits a removal. So five wiped machines joined, took the lost nodes' groups, passed them on, and exited with status 3.

**Fix.** A lost node bears no name, so its namesake joins like any new node. **Test.** `placement.TestALostNodePassesNothingOnToItsNamesake`.

## B336: a split could never finish

If three members of a new group were lost before it had voters, `tappet recover` had nothing to recover, and the group could not move without a majority.

**Fix.** The command gives those nodes up, and a group that has no voters yet moves without a majority. **Test.** `placement.TestANewGroupLeavesNodesThatWereLostBeforeItHadVoters`.

## B337: two runs at once could save two states in one file

Both pass the same checks, and each begins its own era in the feeds. The source's memory and its disk could then differ.

**Fix.** A node founds a group for one caller at a time, and an order that has been carried out already is no error. This was found by reading. `loop.TestTwoOrdersAtOnceFoundAGroupOnOneState` fails without the fix. Two runs at once were tried by hand, and both succeeded.
