# B858: a paused import published collections that lacked their first elements

**How it showed.** Found by a model that tested the clients and connectors. After a pause of 305 s, 90 of 100 lists appeared in part.

**Cause.** A draft lives for five minutes, and the next piece made a new one.

**Fix.** Each piece goes with `EXISTS`, and the key is begun again if its draft had gone. The last piece goes before the rename, which fails without a draft.

**Test.** `imports.TestADraftThatHasExpiredIsBegunAgain`.

**Cost.** One more write for each large key.
