# B863: through the proxy, an unknown script failed its whole transaction

**Who found it.** A model that tested the clients and connectors.

**How it showed.** A transaction had a `SET` and an `EVALSHA` of an unknown script. Through the proxy, `EXEC` got `NOSCRIPT` and nothing ran. Valkey and the cluster address ran the `SET`, and gave the error as one of the replies.

**Cause.** A leader refuses any such transaction that has a token, so that its client can resend the source. The forwarder gives every write a token.

**Fix.** The forwarder sends a script that does nothing in its place, and puts `NOSCRIPT` into the reply (`internal/front/standin.go`). A transaction with its client's own token is refused as before.
A mark on the batch would have been shorter, but nodes of release 1.0 would refuse it.

**Test.** `forward.TestAnUnknownScriptFailsAloneInItsTransaction`, and `open.TestUnknownScriptFailsTransaction` on real processes.

**Cost.** As with a lone `EVALSHA`, a script that only the leader has is not run.
