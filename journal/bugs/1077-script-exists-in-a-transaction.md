# B1077: `SCRIPT EXISTS` said 1 for a script that got `NOSCRIPT`

**How it showed.** A model that tested the proxy got both answers for a script that only the leader had loaded.

**Cause.** The forwarder answers for its own scripts, and so refused the `EVALSHA`. But within a transaction that has keys, the leader answered `SCRIPT EXISTS` and `SCRIPT SHOW` for its own.

**Fix.** The forwarder puts its own answers to those two into the transaction's reply.

**Test.** `forward.TestATransactionDescribesTheForwardersScripts`.
The case shows on real processes before the fix, and not after it.

**Cost.** None.
