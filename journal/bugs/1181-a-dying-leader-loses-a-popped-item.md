# B1181: a pop can lose its item if its leader dies and its group stays down

This bug is open. It is what [B1026](1026-a-short-wait-lost-its-item.md) and [B1134](1134-a-short-cut-lost-popped-items.md) left.

**How it shows.** The model that fixed B1026 found it by reading. A leader gives a waiting pop an item, and dies before it replies. If the group is still down 1.7 s after the pop's timeout, the pop gets `UNCERTAIN`, and nobody can fetch the item. It has been shown only with a mock leader.

**Cause.** A broken connection leaves a pop its usual patience. By reading, so does a leader that is cut off from its followers but still answers pings, if it takes the item so late in the wait that its `UNCERTAIN` would come after the pop's deadline.

**Why it is open.** No fix has been tried. The forwarder cannot tell such a pop from one that took nothing, and to ask on for both would bring back B720's late answers. A fix must choose between the two promises, or fetch the item after the error and put it back.

**Test.** `forward.TestAPopWhoseLeaderDiesGetsWhatItTook`.
