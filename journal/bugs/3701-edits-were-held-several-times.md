# B3701: a huge collection's edits were held several times

**Who found it.** The model that [gave frozen states a budget](../spilling.md), with one hash that filled 96% of a node's default limit.

**How it showed.** Under 29,000 overwrites a second, a backup began just after a checkpoint, and the node answered `OOM`. It held 5,137 MiB of its 5,529.

**Cause.** We reasoned this out, and took no profile. A table keeps the edits of a large collection for its next patch, up to a quarter of its size. They were one slice, which is held twice whenever it grows. And every frozen state took them along, so a backup kept the old slice too.

**Fix.** The edits are kept in pieces of 1 MiB, and only a checkpoint takes them. That also ends the copying of a table's notes after each freeze.

The same run then had no `OOM`, and held 4,759 MiB.

**Test.** `kv.TestTheEditsOfAHugeCollectionAreHeldOnceAndByNoOtherReader`.
