# B3023: an item that was given back created its deleted list again

**Who found it.** [The design](../pops-in-an-outage.md#what-it-costs-in-promises) admitted it, and a model that tested the proxy showed it.

**How it showed.** A worker's `BLPOP` took an item while the proxy paused, and the worker hung up. Another client gave the list an expiry, and deleted it. The list then came back with that item, and with no expiry.

**Cause.** The push found no key. That is the same whether the list was deleted, or other workers emptied it, and in the second case the item must come back.

**Fix.** A blocking pop leaves a replicated *trail* for its key and its slot, and a deletion, a flush or a new expiry leaves a number in that. The pop's reply has the latest number, so the push can tell what came after it. [The spec](../../spec/giving_back.md#the-rules) has the rule.
Trails are stored as tallies' records are, so snapshots and moving slots needed no change. Whatever goes wrong with a trail, the item comes back as it did before, since only a later number drops one.

Our first version missed a flush of database 0 if the pop had taken its slot's last key, since a flush passes over empty slots.

| Other idea | Why it was not built |
|---|---|
| Push only to a key that exists, if the pop had left items in it | A busy queue is soon emptied by its other workers, so this would lose jobs. |
| The leader remembers deletions in memory, as it does watches | A new leader would know none, and items are mostly given back after a change of leader. |
| Each deletion of a list leaves a record | It misses the commonest case, in which the pop had emptied the list and `DEL` finds nothing. |
| A record for each pop, until its reply is confirmed | It would last for as long as it is needed, but costs two records for each pop, and a forwarder would have to confirm only once it has written the reply. |

**Cost.** Each key that blocking pops take from has a record of about 80 bytes for two minutes, which a busy queue logs once a minute. A pop's reply to a forwarder is about 25 bytes longer.
Each `DEL` and `EXPIRE` looks for its slot's trail, and a `DEL` of an absent key that has a trail is now logged. The time was not measured.
A program that empties a queue with `LRANGE` and `DEL`, while others take from it with `BLPOP`, now loses an item that was being given back, as it would on Redis.

**What is left.** The list still comes back if the push comes after the trail has expired, which takes a minute or two. So it does if the pop or the `DEL` had borrowed the key from another group, since a lender sees only that its key was removed, and not why.

An `LTRIM` that keeps nothing of any list, and a `RENAME` or `COPY REPLACE` onto the key, now count as deletions. Another `LTRIM` does not, since `LRANGE` and `LTRIM` are a way to take jobs, and the item under way was not among those. For the same reason, a list that is renamed gets the item back under its old name.
Where the trail has expired, the group cannot tell a list that was deleted from one that was emptied, and a job that comes back does less harm than one that is lost. Trails could last for as long as unconfirmed replies do, but every key that is popped from has one.

**Test.** `command.TestAnItemThatIsGivenBackUndoesNoLaterDeletion`.
