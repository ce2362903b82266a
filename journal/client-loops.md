# Several loops for the clients

**The problem.** One thread served all of a node's clients. Under [a real backend's load](backend-load.md), with 10,000 TLS connections that have one request each, that thread was full at about 40,000 requests a second, with most cores idle.
We had turned several loops down twice, in [loop.md](loop.md) and [cores.md](cores.md), because the accounts and the fair queue would have to be shared. Both times we measured with deep pipelines, which hide the cost of a socket.

## The design

Each address has a loop for every two cores, and at most six. A new connection goes to the loop that has the fewest. A loop owns its sockets, TLS, parsers, fair queue and calls.
These are the things that must hold for all loops together.

| What | Its owner | What else we considered |
|---|---|---|
| Memory and the small window | [Package budget](../internal/front/budget/budget.go). A loop counts its own part, and shows it to the others at the end of each turn, or once it has changed by 256 KiB. | An atomic counter for each pool would move six cache lines between cores for every request. An even part for each loop would leave a single connection a sixth of the window. |
| The window for large commands | One structure under a lock. Room is set aside for a waiting connection before it is woken. | If it were only woken, the loop that had made the room would always take it again first, and the other loops' writers would starve. A window for each loop would put up to six times as much into a slow link. |
| Fairness | Each loop's own queue, in which a client is charged once for every loop that works for it. | Adding up a client's charges over all loops starves its connections in any loop that it shares, since its charge keeps rising elsewhere. |
| The backlog before the engine | One `Exchange` for all loops. Each may always add one turn's requests. | With one for each loop, the engine's turn would grow with their number. |
| Subscriptions | The first loop. A connection moves there when it first subscribes. | A hub and a listener in each loop would match, keep and send every message up to six times. |
| Scripts | One cache under a lock. | `SCRIPT FLUSH` would have to visit each loop. |
| Statistics | Each loop counts, and a question adds them up. | |
| The guard against resent writes | The marks were shared already. The order of an end and its copy is in [the specification](../spec/patience.md#with-several-loops). | Keeping a host to one loop is simpler, but a backend or a load balancer is often one host. |

The specification first had a loop publish the hash of every write that a slow connection might resend. That takes a lock for each write of a long pipeline.
A count of slow connections for each client is enough, because waiting for another loop's next poll is cheap.
We also found that the first rule was too weak. If one loop stands still with a write unread, it is not enough to hold the copy until that loop has polled, because the copy may then run first and leave no mark. So now all loops stand still together.

A plain address used to give its forwarder a thread of its own. Each loop now runs its own forwarder, and the loops share the connections to the leaders.
