# B1135: `upgrade finish` reordered one publisher's messages

**How it showed.** Found by a model that tested the fix of B955. A confirmed message 55 came after message 120.

**Cause.** That fix delivered late what B1130 had lost.

**Fix and test.** They are those of [B1130](1130-the-finish-lost-messages.md).

**Cost.** It is that of B1130: the reply to such a transaction waits until the map has spread.
