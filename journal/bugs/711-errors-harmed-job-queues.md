# B711: the proxy's errors harmed job queues that would have waited

**How it showed.** In outages of 3 s, two models saw Celery queue tasks twice and lose its worker, and BullMQ record good jobs as failed.

**Cause.** The forwarder answered every client with an error after 1.7 s. These libraries have no timeout, and handle no error reply.

**Fix.** They are given 25 s, also at a node that is cut off. See [the decision](../forwarder-patience.md).
That time is renewed for as long as the client stays, unless its node cannot serve, since it should then go elsewhere. A worker's wait whose token has become too old ends with its connection, after which workers reconnect.

**Outages of over 30 s.** A write that fell into doubt as one began has a token that is too old to run. To close its connection would make ioredis resend it. There are two cases.

**If the group went on serving others, no fix is possible with bounded memory.** A group cannot tell a forwarder that is cut off from one that is gone for good, so it must forget its records after some time.
From then on, a write whose request was lost looks like one whose reply was lost, to the forwarder and to the group. The keys do not tell either, since a worker may have taken the job.
To run the write may double it, to report success may lose it, and never to answer hangs the client for good. Only `UNCERTAIN` is true. Longer records would move the limit, at a cost in memory for every write, but not remove it.

**If the whole group was down, the write now goes on.** Its log time stood still, so it has its records. The forwarder asks it to void the token (`token-void`), and then takes a new one.
The group agrees only if it has no record of the token, and has closed no time from the token's on. A recovery closes the minute before it, so no older token is voided, and no stored format changes.
[spec/void.murphi](../../spec/void.murphi) has the rules. After all nodes had been down for 36 s, ten producers of ten got `UNCERTAIN` before, and none after.
Simply to run the old token was rejected, since recoveries and relayed messages rely on its refusal.

**Popped items.** A leader goes on giving items to the waiting pops of a forwarder that is cut off. When a proxy and a plain address were cut off for 50 s, 15 of 24 items were lost, and now none is.

- Such a pop leaves a second copy of its record, for 15 minutes (`command/unconfirmed.go`). The forwarder confirms a slot's pops together, 50 ms after the first, which drops their copies. So the bound of 8 MiB a group is spent only on replies that went astray.
  Simply to give the record a longer life was rejected: it would pin a whole segment of others, and a busy queue would reach any bound in seconds.
- A node in a minority no longer gives up a pop that may have removed an item. No other address could fetch it.

**What is left** is the first case for other writes, and a plain address whose node has been in a minority for 25 s. That cannot tell the two cases apart, and sends a producer elsewhere with an error.
A blocking pop still loses its item after 15 minutes, beyond that bound, with a reply of over 2 MiB, on nodes that are nearly full, or before `upgrade finish`.
No copy is kept for an `XREADGROUP` without `NOACK`, or for a blocking move across slots. A model that tested the fix saw both end as `UNCERTAIN`, or with their connection, after a cut of 42 s (B1631). By the code, the entry stays pending and the item is in the target list.

**Test.** `forward.TestEachClientIsGivenAsLongAsSuitsIt`, `command.TestOnlyATokenThatCannotHaveRunIsVoided`, `command.TestAPoppedItemIsKeptUntilItsForwarderConfirmsIt`, `front.TestANodeInAMinorityKeepsOnlyTheWaitsThatCouldLoseAnItem`, and those in `internal/forward/outage_test.go`. One of them shows what is left, and is marked as expected to fail.

**Cost.** Such a client learns of an outage later. If it has been given a timeout and resends, it can now run a write twice, as on Redis.
The item of a forwarded blocking pop is logged once more, and each busy queue's slot has up to 20 more writes a second from each forwarder. A worker whose pop is in doubt stays at a node that is cut off until that is mended, which widens [B720](720-a-wait-outlasted-its-timeout.md).
With three nodes and a proxy on four cores, `redis-benchmark -c 50 BLPOP q 1` emptied a full list at 12,400 items of 300 bytes a second, where it had made 14,000. With items of 50 kB it made 1,200, where it had made 2,300. Each figure is the mean of two runs.
