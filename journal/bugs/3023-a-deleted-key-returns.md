# B3023: an item that is given back creates its deleted list again

This bug is open. No fix has been built.

**Who found it.** [The design](../pops-in-an-outage.md#what-it-costs-in-promises) admitted it, and a model that tested the proxy showed it.

**How it shows.** A worker's `BLPOP` takes an item while the proxy pauses, and the worker hangs up. Another client gives the list an expiry, and deletes it. The list then comes back with that item, and with no expiry.

**Cause.** The push finds no key. That is the same whether the list was deleted, or other workers emptied it, and in the second case the item must come back.

| Idea | Why it was not built |
|---|---|
| Push only to a key that exists, if the pop had left items in it | A busy queue is soon emptied by its other workers, so this would lose jobs. |
| The leader remembers deletions in memory, as it does watches | A new leader would know none, and items are mostly given back after a change of leader. |
| The group keeps a replicated record of each pop until its reply is confirmed, and a deletion or an expiry changes that record | This would cure it, and also the deaths of [B2043](2043-a-pop-takes-its-item-unseen.md). It needs a new stored form that is found by key, and a model first. A forwarder would have to confirm only once it has written the reply, and a `DEL` of an absent key would become a write. |
