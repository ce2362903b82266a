# B863: Through the proxy, an unknown script fails its whole transaction

Its class is other promise. It takes no fault. It was found by a model that tested the clients and connectors.

## How it showed

A transaction had a SET and an EVALSHA of an unknown script. Through the proxy, EXEC got NOSCRIPT and nothing ran, in three runs of three. Valkey and the cluster address ran the SET, and gave the error as one of the replies. No data is harmed. The script is `unknown-script-fails-transaction.py`.

## The promise

Through the proxy, transactions and scripts work as on one Redis. If a command fails while it runs, the others take effect.

## The cause

`Call.lackScript` (internal/core/command/script.go) refuses any transaction that has a token, so that its client can resend the source. The forwarder gives every write a token.

## A possible fix

Mark the batches whose token the forwarder made, and let the EVALSHA alone fail in such a transaction.

## State

It is open, and no fix has been tried yet. `open.TestUnknownScriptFailsTransaction` shows it, and is marked as expected to fail.
