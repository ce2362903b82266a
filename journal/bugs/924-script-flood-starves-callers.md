# B924: A flood of one script times out its other callers

This is the remainder of [B149](140-reading-the-request-path.md), which was listed as a limit of the design. Beside 40 flooding clients, all 7 quick calls of the same script got `UNCERTAIN`. Of another script, all 2,622 succeeded.

**Cause.** A forwarder has 24 connections to each leader for scripts, one script may take half of them, and replies on each come in order. A cure needs replies that can come out of order, or a connection that is kept for callers with nothing else under way.

**Fix, in part.** A script's pipelines count as another script than its lone calls, so a flood of pipelines leaves those some connections. All of 1,457 quick calls then succeeded.

**Cost.** One script that is sent in both ways can take three quarters of the connections.

**Later.** [Numbered batches](../numbered-batches.md) replaced those connections, and their tests. A leader now tells a forwarder's clients apart, as it does its own.

**What is left.** A leader puts a caller first only once it has run a quick call of theirs while the script seemed slow. Until then that caller queues with the flood, of which five calls run in a second, and is refused after a second.
`scripts.TestACrowdOfSlowCallsFailsNoQuickCallOfTheSameScript` shows that through a proxy, and is marked as expected to fail. At the leader's own address, the same caller got its first call through in three runs of three. We did not trace that difference.
