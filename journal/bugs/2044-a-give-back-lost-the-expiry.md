# B2044: a key that was given back had lost its expiry

**Who found it.** The author of giving back listed it as a limit, and a model that came later reproduced it. It was never in a release.

**How it showed.** A caller waited with `BRPOP` on a list that had an expiry, as programs do for the reply to a remote call, and hung up in a stall. The pop emptied the list, and the push that gave its item back created one that never expired.

**Cause.** The pop's reply had only the key and the items.

**Fix.** Rule 5 of [the specification](../../spec/giving_back.md). The life is part of the reply, so a retry record has it after a change of leader too.

| Option | Verdict |
|---|---|
| Have the leader remember the keys that pops have emptied. | A new leader would not know them, and items are given back mostly after failures. |
| Follow the push with `PEXPIRE NX`. | If another client had created the key again, its items would expire too. |
| **Send the life with the reply, and apply it only if the push creates the key.** | Chosen. |

**Test.** `queues.TestAKeyThatIsGivenBackKeepsItsExpiry`.

**Cost.** The key expires later than it would have, by the time between the pop and the push. Until `tappet upgrade finish`, it still comes back with no expiry.
