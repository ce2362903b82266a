# B1223: a connection's writes to one key could change places

**How it showed.** A model that tested the partial fix of [B922](922-journeys-share-a-connection.md) found it by reading.

**Cause.** A call that had waited in a slot's queue was admitted at once, but sent only in the loop's next turn. A later command on that slot could leave in between.

**Fix.** That partial fix was undone, since this was its second serious fault.

**Test.** `front.TestAPlainAddressKeepsTheOrderOfRequestsAcrossAnyNumberOfSlots` checks the order, but did not show this race.

**Cost.** B922 is as it was in release 1.0.
