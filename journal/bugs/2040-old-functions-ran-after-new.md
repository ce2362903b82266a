# B2040: old functions ran after the new ones had been seen

**Who found it.** The author of functions listed it as a limit, and a model that came later reproduced it. It was never in a release.

**How it showed.** During a `FUNCTION LOAD REPLACE`, a caller got the new version for one key, and then the old one for another. If the address of the change died, that lasted until the next change.
A group that `tappet recover` had rebuilt from an old copy ran the old code too, long after the change had been acknowledged.

**Cause.** A change was one write to each group, and each group ran the new code as soon as it had it.

**Fix.** A change is [staged in every group before any runs it](../../spec/functions.md), and a node at which calls wait finishes it. A recovered group treats its catalog as staged. [The journal](../functions.md#making-a-change-one-instant) has the options.

**Test.** `scripts.TestNoCallRunsOldCodeOnceAnyHasSeenTheNew`, `scripts.TestAChangeWhoseAddressDiesIsFinishedOrNeverSeen`, `rescue.TestARecoveredGroupRunsNoOldFunction`, and [a model](../../spec/functions.murphi).

**Cost.** Calls pause for about two commits at each change. A group that stops in the middle of a change stops the calls of functions everywhere, until it is back.
