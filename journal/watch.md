# A watch is a value

## The problem

Redis keeps a list of watching connections on each key. Our leader may change, a slot may move, and the forwarder and the Go client share connections among many callers.
A watch must also notice a key that was changed back, and an expiry, which is no effect in the log.

## The options

Only the last was built.

| Option | Verdict |
|---|---|
| The leader keeps each connection's watches | A forwarder would need a connection for each watch, and someone would have to tell the leader when a watch ends |
| Compare values at `EXEC` | It misses a key that was changed back |
| A version on every key, in the log | It would outlast a change of leader, but costs 8 bytes a seat, and absent keys need tombstones |
| A fixed array of versions, by hash | With 4,096 cells and 10,000 writes a second, nearly every watch of a second would abort for no reason |
| The leader notes watched keys under a rising number, and a write deletes the note. The client holds the number | It is exact, costs nothing while nobody watches, and any note may be forgotten |

A ticket is that number, and a hash of the leadership, the slot's version and which keys were present. A flush needs no special case, since it changes what is present.
`spec/watch.murphi` began as a model with a mark for each watcher. Letting others watch the same key, the leader forget, and the slot come back added two rules, `TicketHasNumber` and `TicketHasSlotVersion`.

## What clients forced

- **A watched `EXEC` is never told `MOVED` or `TRYAGAIN`,** since a client would resend it with no watch. It gets null. With a token, null would claim that no attempt had run, so it gets `EXECABORT`.
- **A `WATCH` that was turned away aborts only a transaction on its own slot.** A pool may reuse the connection with no `UNWATCH`.
- **Tickets are not in a token's fingerprint,** so a client that has lost them can still ask for its first reply.
- **`WATCHTICKET` and `WATCHSINCE` are public.** A cluster client that routes each command by itself may send `MULTI` to another node than `WATCH`, and no node can see that.
- **`WATCH` runs alone on its connection.** That costs a pipelined `WATCH` and `GET` one more round, and spares us watches that are still on their way at `EXEC`.

## What went wrong

`Batch.Commands` first left out a batch's watches, since they add nothing to the reply. The forwarder later used it to encode a batch that has scripts, and so dropped them: such a transaction ran unguarded.
It was found by reading the merge. Now only the runner skips them, and `plain.TestAWatchPassesThroughTheForwarder` has a script.

## How it is checked

The simulator and `tappet torture --watching` record a watched transaction as a conditional write, and send the store no condition. So the checker needed no change.
No history shows a key that was changed back, so the simulator also compares each watch with the log. In 200 seeds, 34,192 watched transactions ran and 45,177 were aborted. Three planted bugs are caught.
