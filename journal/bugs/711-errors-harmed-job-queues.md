# B711: the proxy's errors harmed job queues that would have waited

**How it showed.** In outages of 3 s, two models saw Celery queue tasks twice and lose its worker, and BullMQ record good jobs as failed.

**Cause.** The forwarder answered every client with an error after 1.7 s. These libraries have no timeout, and handle no error reply.

**Fix.** They are given 25 s, also at a node that is cut off. See [the decision](../forwarder-patience.md).
That time is renewed for as long as the client stays, unless its node cannot serve, since it should then go elsewhere. A worker's wait whose token has become too old ends with its connection, after which workers reconnect.

**What is left.** A write that fell into doubt as the outage began gets `UNCERTAIN` if that lasts for over 30 s, because the leader no longer knows whether its token has run. To close that connection too would make ioredis resend the write.

There are two cases.

**If the group went on serving others, no fix is possible with bounded memory.** A group cannot tell a forwarder that is cut off from one that is gone for good, so it must forget its records after some time.
From then on, a write whose request was lost looks like one whose reply was lost, to the forwarder and to the group. The keys do not tell either, since a worker may have taken the job.
To run the write may double it, to report success may lose it, and never to answer hangs the client for good. Only `UNCERTAIN` is true. Longer records would move the limit, at a cost in memory for every write, but not remove it.

**If the whole group was down, a fix may be possible, and has not been built.** Its log time stood still, so it does have its records: a write that ran gets its reply, and only one that never ran is refused.
Simply to run that one late is unsafe. A recovery closes only the last minute of tokens (`SpendUntil`), and relayed messages have the same window. Both rely on older tokens being refused.
Left to try: each slot keeps the time since which it has lost no record, through expiry, moves and recovery. For an expired token from after that time, the leader could say that it never ran, and the forwarder could take a new token. That changes the stored format and the spec.

**Test.** `forward.TestEachClientIsGivenAsLongAsSuitsIt`, and those in `internal/forward/outage_test.go`. One of them shows what is left, and is marked as expected to fail.

**Cost.** Such a client learns of an outage later. If it has been given a timeout and resends, it can now run a write twice, as on Redis.
