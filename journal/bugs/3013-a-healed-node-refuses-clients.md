# B3013: a node refused clients after a cut had healed

**How it showed.** A model that tested crowds of connections showed it on release 1.2.0. After a cut healed, a node took its groups back while it still counted the connections that clients had closed during the cut. Half of its clients got "max number of clients reached" for 25 s after a cut of 28 s, and for 60 s or more after one of 55 s.

**Cause.** The node heard of a close only when the client's kernel resent it, and that interval doubles throughout a cut. Its own probes gave up after 150 s.

**Fix.** There are two parts.

- The kernel probes an idle connection after 8 s, and ends it after 14 s with no answer. Once the node has a third of the connections that it may have, further ones are probed after 3 s and ended after 5 s. So after a cut of 8 s the idle dead take at most a third of the room, and after one of 22 s none.
- A node that has returned, and has had no room for a client in the last second, is given no group. That lasts for up to 30 s. [The journal](../a-node-returns-under-load.md) has the rule.

| Option | Why not |
|---|---|
| `TCP_USER_TIMEOUT` | It also ends a connection whose reply is on its way, or whose client reads nothing for a while. That reply may be the only copy of a popped item. |
| Probing every connection once the node is full | A socket that its owner has closed still answers probes. Only silence during the cut shows anything. |
| 5 s for all connections | Every idle client would lose its connection to a short cut, at nodes that have no need of the room. |

**Cost.** An idle connection no longer outlasts a cut of over 14 s, or of over 5 s at a node that is a third full. Each costs a probe every 8 s or 3 s, where it was 15 s.

**What is left.** A connection with an unacknowledged reply still counts until the node resends that. After a cut of under 8 s, the dead count until their own kernels resend, which can take as long again as the cut.

**Tests.** `front.TestClientsThatWereCutOffFindRoomWhenTheyComeAgain` and `leading.TestAReturningNodeThatRefusesClientsGetsNoGroups`. The tester's script is `open.TestHealedNodeRefusesClients`. It passed in the one run that we made, in which the node counted 2 of 641 clients 2.9 s after the heal.
