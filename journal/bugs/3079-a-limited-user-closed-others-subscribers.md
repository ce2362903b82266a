# B3079: a limited user closed other users' subscribers

**How it showed.** A model that tested users and their limits found it. A user with only the channels `crm:*` sent the report of a loss that a forwarder sends, for the slot of `sales:events`. That channel's subscribers were closed at all three kinds of address.

**Cause.** A loss was logged for a whole slot. Reading showed five more ways to the same end:

- a relay whose id is too old to be judged;
- a script's message that is too long to keep, and that nobody relays;
- so many unrelayed messages that their group gives up the oldest;
- the record that a report leaves, which turned every user's late messages for that slot into gaps;
- a relay whose id is the token of that record, which anybody can work out.

**Options.** To refuse such users' reports would mend only the first way, and their forwarders could then not tell subscribers of a real loss. To name the lost channels would trust the sender, and a record that has only slots cannot name them.

**Fix.** From format level 13, a loss has a scope, which is the patterns of its user's channels (`access.Scope`). The leader takes them from its own file of users, and a dispatch keeps those that its messages fit.
The listener closes only the topics that could hear a channel of the scope. A hub keeps such a loss among its recent messages, because its mark of what it lacks is for a whole slot, and a replay would otherwise close everybody after a failover.
The record of a report is now for one user, and holds a word that no client can put there. A listener of release 1.2 ignores the scope, and closes the whole slot as before.

A report now covers only the channels that its user still has. So a relay that is refused with `NOPERM` is not reported: its publisher gets `UNCERTAIN`, and the dispatch delivers it.

**What is left.** A subscriber of `*` could have heard the user, so it is still closed. The test of two patterns is exact unless just one has a star, and then it errs towards closing.
A flood that makes a group give up its oldest dispatches also gives up those of other users that are among them.

**Cost.** A dispatch is longer by its user's name and one pattern, as a rule. Nothing changes for a lone `PUBLISH`. That was not measured.

**Tests.** `group.TestEveryLossOfALimitedUserHasItsScope`, `pubsub.TestALossClosesOnlyTheSubscribersOfItsScope`, `glob.TestPatternsOverlapIfSomeKeyFitsBoth`, and a case of `dispatch.TestACallIsDoneOnlyOnceItsMessagesAreSettled`.
