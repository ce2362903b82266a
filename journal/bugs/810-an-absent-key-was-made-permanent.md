# B810: the Go client said that it had made an absent key permanent

**How it showed.** Found by a model that tested the clients. `Expire` with no TTL was not refused for a key that had gone.

**Cause.** `PERSIST` answers 0 both for an absent key and for a permanent one.

**Fix.** The client sends `PERSIST` and `EXISTS` as one transaction. `GETEX PERSIST` would put the whole value in the retry record.

**Test.** `clients.TestOnlyAKeyThatExistsIsMadePermanent`.

**Cost.** One more lookup for that call.
