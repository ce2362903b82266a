# B72: a crowd that waited with large commands took the whole of every turn

Found by an AI model, following a lead.

**How it showed.** It had been a lead. A limit of 20,000 open files allows under 14,000 connections, so it was tried on a loop with connections that have no sockets.
With 40,000 of them shut out of the large window, each part of a turn spent 6 ms on them. A part is 1.5 ms at most, so all other clients together had one go in it.

**Cause.** `unblock` asked of every waiting connection whether there was room for it, and that time came out of the clients' part.

**Fix.** They wait in a line for each client and group, and only the first of a line is asked. The part begins after that.

**Tests.** `TestACrowdThatWaitsForTheWindowCostsATurnNothing`, `TestAWaitingConnectionIsInTheLineOfItsLatestCommand`. It has not been run with so many real connections.

**Cost.** A client's groups take turns at the window, where its connections went in one order. A turn still looks at each line, so thousands of clients that each wait for several groups lengthen it.

**Review.** An independent review read it for lost wake-ups and for order. A connection leaves its line only to be served or closed, and joins one again at the end of any go that leaves it shut out.
The lines order connections, never the commands of one. Nothing was found.
