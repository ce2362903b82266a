# B1142: a transaction got wrong answers about scripts

**How it showed.** A model that tested the forwarder compared it with Valkey. In a transaction, `SCRIPT SHOW` gave `NOSCRIPT` for a loaded script, an unknown script failed
the whole transaction if that had no keys, and `SCRIPT EXISTS` saw a script that only a later command loaded.

**Cause.** The forwarder left some of these answers to the leader, which has other scripts. It gave the rest from all the scripts that the transaction had by its end.

**Fix.** The connection answers every `SCRIPT EXISTS` and `SCRIPT SHOW` of a transaction, from the scripts that it had when the command was queued.
A forwarder sends a stand-in for whatever could fail for want of a script, whether or not there are keys, unless the client has its own token.

**Test.** Those in `internal/forward/standin_test.go`.

**Cost.** The reply of such a transaction is copied once more.
