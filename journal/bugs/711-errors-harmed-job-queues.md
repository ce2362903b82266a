# B711: the proxy's errors harmed job queues that would have waited

**How it showed.** In outages of 3 s, two models saw Celery queue tasks twice and lose its worker, and BullMQ record good jobs as failed.

**Cause.** The forwarder answered every client with an error after 1.7 s. These libraries have no timeout, and handle no error reply.

**Fix.** They are given 25 s, also at a node that is cut off. See [the decision](../forwarder-patience.md).
That time is renewed for as long as the client stays, unless its node cannot serve, since it should then go elsewhere. A worker's wait whose token has become too old ends with its connection, after which workers reconnect.

**Outages of over 30 s.** A write that fell into doubt as one began has a token that is too old to run. To close its connection would make ioredis resend it. There are two cases.

**If the group went on serving others,** it has forgotten its retry records. A write whose request was lost then looks like one whose reply was lost, to the forwarder and to the group. The keys do not tell either, since a worker may have taken the job.
To run the write may double it, to report success may lose it, and never to answer hangs the client for good. For a long time we took that to be the end of it. See "Every patient write" below.

**If the whole group was down, the write now goes on.** Its log time stood still, so it has its records. The forwarder asks it to void the token (`token-void`), and then takes a new one.
The group agrees only if it has no record of the token, and has closed no time from the token's on. A recovery closes the minute before it, so no older token is voided, and no stored format changes.
[spec/void.murphi](../../spec/void.murphi) has the rules. After all nodes had been down for 36 s, ten producers of ten got `UNCERTAIN` before, and none after.
Simply to run the old token was rejected, since recoveries and relayed messages rely on its refusal.

**Popped items.** A leader goes on giving items to the waiting pops of a forwarder that is cut off. When a proxy and a plain address were cut off for 50 s, 15 of 24 items were lost, and now none is.

- Such a pop leaves a second copy of its record, for 15 minutes (`command/unconfirmed.go`). The forwarder confirms a slot's pops together, 50 ms after the first, which drops their copies. So the bound of 8 MiB a group is spent only on replies that went astray.
  Simply to give the record a longer life was rejected: it would pin a whole segment of others, and a busy queue would reach any bound in seconds.
- A node in a minority no longer gives up a pop that may have removed an item. No other address could fetch it.

**Every patient write.** A forwarder now marks the token of a write that may outlast its record, and confirms it once it has the reply. Each replica keeps the unconfirmed ones for 15 minutes, and knows from which time on it has them all.
So it can repeat the reply of a write that ran, and void the token of one that did not. [awaited-tokens.md](../awaited-tokens.md) has the design and its rivals. This is what became of each remainder that the README listed:

| It was | Now |
|---|---|
| A job queue's write got `UNCERTAIN` after a cut of 30 s | It gets its reply, or runs afresh, for 15 minutes |
| So did one at a plain address that was in a minority for 25 s | A patient write in doubt stays for as long as its client does. One that has surely not run is still refused, so that its client can go elsewhere |
| A pop lost its item after 30 s before `upgrade finish` | Format level 10 is no longer served, and the new records need no level |
| It did on nearly full nodes, or with a reply of over 2 MiB | It has no copy in the log then, but the replicas keep its record, which holds up to 4 MiB |
| A waiting `XREADGROUP`, or a move across slots, ended without its item (B1631) | Their tokens are awaited like any other |

**What is left, and why no bounded memory can cure it.** A group cannot tell a forwarder that is cut off from one that is gone for good. Forwarders can vanish again and again, each with writes in doubt, so a group that never forgot would grow without limit.
Once it has forgotten a write, the two histories in which that did and did not run are the same to it, and only `UNCERTAIN` is true of both. More memory moves the limit, but does not remove it. The limits are now:

- a cut of a day;
- 8 MiB of unconfirmed replies in one group, which is about 30,000 small ones. The oldest go first. For 15 minutes, the values of replies of over 4 KiB do not count.

At first the cut could last 15 minutes, and nine jobs of 1 MB filled the room. A review proposed to forget only for room, and to give each forwarder a share for which it waits.

| Part of that | What came of it |
|---|---|
| Forget only for room | Built, but for a limit of a day, since a reply may hold data that has been deleted. An idle group that keeps a reply goes on logging the time for that long. |
| Wait for room | Built for large replies. They count towards the node's memory, as their items did in the list, so writes stop at its limit and nothing is dropped. A forwarder cannot do the waiting itself: it sends nothing new in a cut, and its pops that were already waiting fill the room. |
| A share for each forwarder | Not built. The group would have to read the forwarder from the token, which has only 40 random bits left. It would now help only if one forwarder has thousands of small replies in doubt in a group, while another is cut off too. |

[The attempts to get round that](../incurable.md#b711-a-group-forgets-a-write-in-doubt) all failed.

**Restarts and moves.** At first, what a replica kept was in no snapshot and no handoff. So after a cut of 30 s, a leader that had been rebuilt from a snapshot could not tell either, and nor could the new owner of a slot.
From format level 12, [both carry those records](../awaited-tokens.md#in-snapshots-and-handoffs), and a pop logs no second copy. Until `upgrade finish`, the old limit holds.

**Test.** `forward.TestEachClientIsGivenAsLongAsSuitsIt`, `command.TestOnlyATokenThatCannotHaveRunIsVoided`, `command.TestAPoppedItemIsKeptUntilItsForwarderConfirmsIt`, `front.TestANodeInAMinorityKeepsOnlyTheWaitsThatCouldLoseAnItem`, and those in `internal/forward/outage_test.go`. One of them shows what is left, and is marked as expected to fail.
For awaited tokens, they are `sim.TestAJobQueueOutlastsACutOfItsForwarder`, `sim.TestForwarderSeeds`, `sim.TestUnconfirmedRepliesOutliveTheirReplicas`, and those in `awaited_test.go` of packages `command` and `handoff`.

**Cost.** Such a client learns of an outage later. If it has been given a timeout and resends, it can now run a write twice, as on Redis.
At level 11 the item of a forwarded blocking pop is logged once more, and each busy queue's slot has up to 20 more writes a second from each forwarder. A worker whose pop is in doubt stays at a node that is cut off until that is mended, which widens [B720](720-a-wait-outlasted-its-timeout.md).
With three nodes and a proxy on four cores, `redis-benchmark -c 50 BLPOP q 1` emptied a full list at 12,400 items of 300 bytes a second, where it had made 14,000. With items of 50 kB it made 1,200, where it had made 2,300. Each figure is the mean of two runs.
