# B1703: a planned stop of the proxy aborted transactions

**How it showed.** A model restarted the proxy under ioredis. Transactions whose keys were in two slots got `QUEUED` and then lost their connection, so ioredis called them aborted.

**Cause.** A stopping forwarder dropped all input that it had not taken. An `EXEC` across slots is taken only once the replies before it have left.

**Fix.** A connection is ended at its next pause outside a transaction, or after 1 s at the end of any transaction, or after 1.25 s in any case ([stop.go](../../internal/front/stop.go)).
That also keeps a stop from cutting a short pipeline, all of which go-redis would resend.

**What failed.** The first fix only waited for a pause. Sixteen callers on one connection never made one, and 7 transactions were still aborted in ten restarts.

**Test.** `forward.TestAStoppingForwarderFinishesThePipelinesThatItHasBegun` and `TestAStopEndsABusyConnectionBetweenTwoTransactions`. [B3022](3022-a-stop-repeated-a-pipeline.md) has since changed the rule for a connection that has written.

**Cost.** A stop can take about a second longer.
