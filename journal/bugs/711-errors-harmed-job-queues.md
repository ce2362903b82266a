# B711: the proxy's errors harmed job queues that would have waited

**How it showed.** In outages of 3 s, two models saw Celery queue tasks twice and lose its worker, and BullMQ record good jobs as failed.

**Cause.** The forwarder answered every client with an error after 1.7 s. These libraries have no timeout, and handle no error reply.

**Fix.** They are given 25 s, also at a node that is cut off. See [the decision](../forwarder-patience.md).
That time is renewed for as long as the client stays, unless its node cannot serve, since it should then go elsewhere. A worker's wait whose token has become too old ends with its connection, after which workers reconnect.

**What is left.** A write that fell into doubt as the outage began gets `UNCERTAIN` if that lasts for over 30 s, because the leader no longer knows whether its token has run. To close that connection too would make ioredis resend the write.

If the group went on serving others, it has forgotten the record, and no answer but `UNCERTAIN` is true. If the whole group was down, its log time stood still, so it does have its records: a write that ran gets its reply, and only one that never ran is refused.
To run that one late was considered, and not built. A recovery closes only the last minute of tokens (`SpendUntil`), and relayed messages have the same window. Both rely on older tokens being refused, so it could run a write twice.

**Test.** `forward.TestEachClientIsGivenAsLongAsSuitsIt`, and those in `internal/forward/outage_test.go`. One of them shows what is left, and is marked as expected to fail.

**Cost.** Such a client learns of an outage later. If it has been given a timeout and resends, it can now run a write twice, as on Redis.
