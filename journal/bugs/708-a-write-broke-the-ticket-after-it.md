# B708: a write broke the ticket that was pipelined after it

**How it showed.** A model that tested requests across groups got null for 20 transactions of 20, with no other writer.

**Cause.** The write and `WATCHTICKET` were joined into one batch, at whose end the notes of all written keys are forgotten.

**Fix.** No request with the flag `Watches` is joined to others.

**Test.** `forward.TestATicketIsNotAskedForInTheBatchOfAnEarlierWrite`.

**Cost.** `WATCHTICKET` takes a round trip of its own.
