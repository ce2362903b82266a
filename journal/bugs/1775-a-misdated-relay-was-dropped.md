# B1775: a wrong clock made a script's message vanish

**How it showed.** A model that [checked the promises](../check-after-1.1.md) stepped one clock of three, and wiped another node. A script that published on a channel of another slot succeeded at a cluster address, but its message never came, and later ones did.
A subscriber that left just then was confirmed without it, and the others were closed only 3 s later.

A script that sets one clock an hour back, and keeps another node down, lost 86 of 160 messages in this way. Release 1.1.0 lost as many.

**Cause.** A relay's id carries a time, which for a request with no token is that of its leader. With one voter down, two leaders can disagree on the time.
The channel's group cannot tell whether an id that is over 30 s from its own time has come before. It answered `OK` and logged nothing, and left the gap to the dispatch, which comes 3 s later.
By reading, the same happens with right clocks when a patient publisher waits for over 30 s. That was not run.

**Fix.** The group logs the gap in the relay's place, so the subscribers are closed before the publisher is told of success. The script then closed 86 subscribers, and lost no message unnoticed.

Another design had the group say "not logged", and the sender report a loss only if it had not waited long. That would spare the needless closing below, but would leave the hole open after a long outage. It was not built.

**Test.** `group.TestARelayWhoseIDCannotBeJudgedLeavesAGapAtOnce` fails without the fix.

**Cost.** If a patient publisher's forwarder is cut off for over 30 s with a relay under way, the slot's subscribers are closed, though the cluster may have delivered that message.
While leaders disagree on the time, such messages are still not delivered. Giving the channel the `{tag}` of the keys avoids both.
