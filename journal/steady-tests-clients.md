# Chance failures in the tests of clients and commands

This covers `plain`, `queues`, `clients`, `commands`, `publishing`, `feeds`, `journeys`, `imports` and `inside` under `internal/lab/e2e`, and the examples' tests.
The aim was that these 125 tests together fail in fewer than 1 run of 100. **That has not been shown.** We had four cores for 90 minutes, which ran each test some 10 to 30 times.

## What we ran

About seven tests ran at once with `GOMAXPROCS=32`, and the cores were nearly always full. That is several times as crowded as CI.

| Conditions | Runs | Failures |
|---|---|---|
| Crowded | About 930 tests | 3, all in the comparison of Lua with Valkey |
| A third of Tappet's processes start up to 1.9 s late | 447 tests | 2, in that comparison and in BullMQ's test |
| A test and all its processes stop for 1 s in every 3 | 332 tests, with 1,963 freezes | 23, of which 17 were BullMQ's |
| Nodes and proxies built with the race detector | 142 runs of 108 tests | 5, and no race |
| Whole packages, four at once, after the first two changes below | 73, which is 6 to 8 of each | None |

A probe ran beside them for 85 minutes. It saw no freeze of over 0.2 s, and one spell of 12 s in which syncs took 0.4 s.

## Causes that were removed

All four were in tests, and none needed a change to Tappet.

**BullMQ's worker stopped for good at the cluster address** (`a2c68f04`). If a blocking call is a second late, the worker resets its connection and awaits ioredis's `connect()`.
If ioredis then reads `cluster_state:fail`, it reconnects but never settles that promise. A node says `fail` whenever it knows of no group that commits, as during an election in a cluster of one group, or just after a freeze.
We first suspected a blocked read that was never woken, but the worker had no command outstanding. The same hang came in three tries of three on a Valkey that lacked a slot for half a second, with ioredis 6.2.
We considered saying `fail` only after some seconds. That needs a new timer, and leaves the hang after any longer outage. The manual now asks for `enableReadyCheck: false`, and the test uses it, so it no longer covers that default.
With freezes, it failed 17 times in 30 before, and never in 20 afterwards.

**`AskLeader` failed if a node had been started but did not listen yet** (`01964955`). It now waits for that node. Our first version passed over the node, which an independent review found weaker.

**One Lua expression came near a script's limit of 100 ms** (`16272a55`). Its 100,000 tail calls ran out of time in two crowded runs of 16. It now makes 21,000, which overflows the stack of both servers unless they are tail calls.

**The comparisons with Valkey and Redis assumed that the leader stays** (`d5ad6f4e`). Once, a crowded leader found itself slow and handed its group over, and the test took `MOVED` for a wrong reply.
If the first difference is such an error and another node now leads, that script is compared afresh there. Six runs in which we paused the leader all passed, through twelve changes of leader.

The comparisons' seeds are fixed. Expiries come from the clock, but both servers get the same ones, which are over a day away and 20 s apart. Replies that hold a time may differ by 10 s.

## What is left

| Measure | Most seen when crowded, with no freeze | Limit |
|---|---|---|
| A stock client's round through the proxy while nodes fail | 0.68 s | 1.7 s |
| An example's booking with its leader frozen | 2.1 s | 5 s |
| Pipelines of large scripts, 30,000 increments, or two million seats, at a plain address | 1.2 s, and under 0.7 s with the four cores to themselves | 1.7 s |
| Scripts that publish 10 MB or add 1,000 entries | 76 ms | 100 ms |
| A node's memory with large collections or 1,000 woken readers | 469 MiB | 560 MiB |
| A proxy's memory with clients that read nothing | 336 MiB | 768 MiB |
| 200 of BullMQ's jobs | 11 s, and 20 s during the slow syncs | 30 s |
| The ledger's last check, which reads some 3,500 seats one by one | 17 s | 30 s |

One very crowded pipeline of 50 new Lua programs got `TRYAGAIN`, and that would still fail.
Freezes failed five more tests, six times in all. They got `TRYAGAIN` or `UNCERTAIN`, or in one case an answer after 2.1 s where 2 are allowed:
`TestAScriptThatRunsTooLongFailsOnlyItself`, `TestLuaGivesTheSameRepliesAsInValkey`, `TestRedisCLILoadsTwoMillionSeatsThroughOneAddress`, `TestStreamsAndTheirReadersKeepToTheBoundOnMemory` and `TestWithNoLeaderItSaysWhatItKnowsInTime`.

Under the race detector, which CI does not use for these tests, three pipelines passed the 1.7 s and one script its 100 ms.
In the fifth failure, BullMQ got `NOTDONE` eight times through the proxy, and 5 of its 3,383 jobs had not both run and been announced within its 30 s. We did not trace those jobs.
