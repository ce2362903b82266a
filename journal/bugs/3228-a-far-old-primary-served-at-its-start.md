# B3228: A far old primary served before its greeting was answered

**Who found it.** A model that tested the standby on real processes. It was never in a release.

**How it showed.** With the sites 400 ms apart, an old primary that was started after a promotion sold 12 sold seats, from 1.2 s after its start. It showed in three runs of three, and not at 300 ms.

**Cause.** A node gave up its first greeting after 1 s, although the other site had accepted the connection. A first call takes four round trips, or five with TLS. [An earlier fix](../breaking-the-standby.md) had only doubled that wait.

**Fix.** Each greeting now has 5 s, and an unanswered one is repeated for 3 s. That covers any link on which the standby can follow at all, since its own first call has 2 s.
The node waits for every node that it knows, and not just for the first answer, which may come from one with an old map. The steward no longer waits for this greeting, so a promotion is not delayed.

We did not store the link's round trip and wait for a multiple of it, since the link may have changed while the node was down. Nor does a node take a neighbour's word that the site already serves. That would save the wait in a rolling restart, but a neighbour that started alone and cut off would give it wrongly.
By reading, a node whose saved map is from before the pairing greets nobody at its start. It relies on its neighbours to fence the site before it can lead a group.

**Cost.** A node that starts serves after up to 2 s if one of the other site's machines is silent, and 5 s if one is paused. That was 1 s. The worst case is 8 s. These figures are the limits in the code, and were not measured.

**Test.** `TestAFarOldPrimaryNeverServes` in [fence_test.go](../../internal/core/standby/fence_test.go).
