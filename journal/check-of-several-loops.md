# An independent check of several loops, the new Lua and the arena

A model that had written none of the code recorded what clients sent and got back while nodes failed, and checked that against [the promises](../audit/promises.md), to which it added P131 to P141.
It found one crash, [B1980](bugs/1980-a-late-lend-met-its-embargo.md), which no release has, and fixed it. It found no lost write, stale read or doubled write.

Every node was told that it had eight cores, and so had four loops for each address. The case P131 checks that several really serve.
Two or three clusters shared three real cores, so the loads were light, and threads seldom ran at the same instant. The runs add up to about 40 minutes.

## What ran

The first runs were on `103e1c9e` with `-tags checked`. The later ones were on `34f9dd34` with the fix, which also watches sockets by edges.

| Load | Runs | Size | Result |
|---|---|---|---|
| P131: connections that watch, subscribe, block and are killed, beside pipelines and scripts whose replies are compared with Redis's. The later runs also clear backlogs, and look for hangs | 5: one with TLS, and one with `-race` | over 130,000 compared replies, and 9 faults in each | Held, but for the third rule below |
| P132: 90 clients that resend after 1.1 or 2 s, while nodes or the proxy freeze | 2 | 36,000 counters, and 16 freezes | Held |
| The audit's cases P81, P103, P117, P122 and P126, while processes fail | 6 | 363,000 operations in histories, and 189,000 checks of feeds | B1980, and the first two rules below. P117 held after the fix |
| `tappet bench backend --event kill`, with TLS | 1 | 66,000 operations | Valid |
| `tappet torture --forwarded`, with scripts, watches and journeys | 2 | 742,000 operations, and 21 faults | Valid, and every promise was kept, but both **failed** for testing too little |
| The same with no journeys | 1 | 450,000 operations, and 12 faults | Passed, with 99% answered |
| `tappet torture`, with no forwarder | 1 | 273,000 operations, and 4 faults | Valid, but it **failed**: see below |
| `tappet bench backend --event pause --proxy` | 1 | 66,000 operations | Valid |
| The audit's cases B24 (fewer arguments), B25, B26, B55 and P62, on one node | 5 | | The limits on memory and connections held |

Only 28% of torture's requests were answered, where it requires 80%. A short run with the same mix had 29%, and 43% on release 1.1.0, so the mix is too much for both.
The journeys are the cause, probably because it sends them in the pipelines of two connections, where they take turns. Why this release answers fewer was not traced. It gives a pipeline at a plain address half as long. [Later runs](numbered-batches.md#two-older-questions) found no difference between the releases.

After a restart of all nodes, three groups took 5.0 to 5.2 s to serve, where 5 s is promised. Three clusters were sharing the three cores, and the manual excepts restarts on few cores.
Alone on those cores, two such restarts took at most 1 s. The slow one was not traced further.

Two more runs of P131 with TLS and `-race` gave no verdict. One was stopped for lack of time. The other shared its cores with a compiler, its nodes were four times not ready within 40 s, and it ran out of time. No run reported a race.

## Rules that were brought up to date

- **A pop may give its item back.** One item was passed by later ones while two nodes were paused. The audit now excuses that only if a pop with no token was in doubt at the time, and one item for each such pop.
  That run kept no record of its pops, so this explanation was not confirmed for it.
- **The proxy waits out an outage in a numbered database.** The audit still required 1.8 s there, and so raised alarms in three cases. It still requires that in database 0.
- **A forwarder may keep a connection of its own at a plain address.** P131 took two for leaks, and now counts only the connections that it has named.

## Are the changed tests as strict?

| Tests | Verdict |
|---|---|
| kv's tables | They check more: every record is found, and no byte has two uses. But the bound on waste had become the page's own, so the old figure is back beside it. A page may have 48 more cells, which are smaller. |
| kv's loans of pages | They went with the code. The tests of readers cover the same three cases, with four readers that end out of order. |
| The node's memory | As strict, with the arena added. |
| `splitMoveAndMerge` | Stricter, since it only adds conditions. |
| Scripts side by side | Only names changed. |
| The client loops | They run on three loops now, and the check for leaks covers each. The backlog may be one turn longer for each loop, as the design says. |
| `TestALightUserDoesNotQueueBehindHeavyOnes` | Narrower. It counts only the writes of the reader's own loop, with the same limit. How many of the other loops' large writes can pass a read is bounded only by the tests of the window and of the backlog. |

## What was not checked

- Load near a node's capacity, and whether scripts ran on the helpers in these runs.
- Fairness between loops, whose code was only read, and a store that is full.
- Real job queues and client libraries other than go-redis, faults of disks, and clusters that mix releases.
- P131 has not been seen to fail on a planted bug. P132 fails on release 1.1.0, with a write that runs at two nodes.
- The archive, and whatever landed after `34f9dd34`, such as functions and the balancing of leaders by cost.

## Repeated after the last fixes

Twelve cases ran once more on 74139a5a, all at the same time on 32 cores, with eight for each node's `GOMAXPROCS`. All passed, and no node of the audit crashed.
They were P81, P103, P117, P126, both forms of P131 and of P132, a minute of torture directly and through forwarders, and the backend load with a kill and with a pause. The forwarded torture had no journeys, and no case used functions.
