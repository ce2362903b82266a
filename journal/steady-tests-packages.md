# Chance failures in the tests of single packages

This continues [steady-tests.md](steady-tests.md), for every package outside `lab/e2e` and `examples`.
The aim was that together they fail in fewer than 1 run of 100. **We have not shown that**, since three cores had time for only about eight whole runs.
So we also ran each test by itself, many times, under conditions that make failures likelier.

## What we ran

The first five rows had `GOMAXPROCS=32`. Each test got about the same time, so most of the runs are of quick tests, and a slow one had only a few.

| Conditions | Runs of single tests | Tests that failed |
|---|---|---|
| Nine or more processes on three cores: plain, with `-race`, and with `-tags poll` | 158,000 | Three of `client` |
| The process stopped for 1.2 s, up to four times | 44,000 | Four of `client`, two of `peer` and one of `loop` |
| The process stopped for 0.25 s, up to twelve times | 76,000 | One of `client` |
| The tests that use `synctest`, with `-race` | 153,000 | None |
| Those of `cluster`, `lobby`, `peer`, `traffic`, `load` and `torture` | 310,000 | None |
| Those of `core` and `check`, on eight crowded cores | 254,000 | None |

After the changes, we ran whole packages as CI does, six at a time on three cores. None of 538 runs failed. Each package had at least 6, and `front` had 57.
That leaves out `spec`, `sim`, `check` and most of `core`.

## Two faults of the Go client

**B580.** During an election, the client could refuse calls as overloaded. Each reply that tells of an election set the link's excess of calls to zero.
But the client then added the last 100 ms of growth before it judged, and that alone can pass the limit. In a model, it did when callers were 6 to 16 times as fast as the replies.
An interval with such a reply now ends with no excess. `TestRepliesThatTellOfAnElectionAreNoOverload` found it, and `TestAnElectionIsNoOverloadHoweverFarCallersOutrunIt` shows it every time.

**B581.** A client that names no cluster gives its other seeds a second to answer, and refuses to start if they belong to different clusters. If the program itself was paused
for that second, it could take the first seed's cluster, though the others' answers were waiting. It now counts ten ticks. `TestDialDoesNotGuessBetweenClusters` and
`TestDialKeepsToItsClusterThoughMostSeedsHaveLeftIt` found it when we stopped their process.

## Tests that were wrong

Another model checked that each of these is as strict as it was.

| Test | Cause | Change |
|---|---|---|
| `TestClientThatDoesNotReadIsToldSo`, in 2 runs of 10 with `-race` | The node gives a refused client ten more ticks. The test's ticks were a tenth as long, so the node had a second to discard the rest of 100 MB | The test gives the ticks itself, and stops the clock after those ten |
| `TestHeavyUsersShareOneWindowAndALightOnePasses` | With `-race` it took 12 to 27 s of its 30. The rig's store and its garbage took about 70% of the CPU | The rig no longer runs the commands whose replies nobody reads. It now takes 5 to 15 s |
| `TestTheLogIsKeptWhileAFileIsMissing` reported a lost key | It wrote its keys only while there were no snapshots. After a slow start there already are some. Of 36 runs with freezes, the 5 that never wrote were the 5 that failed | It always writes them |
| `TestOneAnswerDoesNotHideTheNodesThatServe` | By our reading, a late answer to the client's own question followed the test's | It uses the routes with no client running. We first tried closing the client, but that puts its nodes in doubt |
| `TestCloseEndsAStuckConnection` | After 3 s the client opens another connection, and the fake node then closed a channel twice | The fake allows that |
| `TestSlotsThatAreBeingDividedAreFollowedOneByOne` | A freeze outlasted a guess | It has a fake clock |

By reading, we found that the tests of `client` and `loop` keep dialling ports that they have closed, which the system may give to another package's server.
Of 20,000 new listeners, 63 got one of 17 closed ports. None did when a connection held each port, as `tcptest.Listen` now has it.

We looked for the test of `disk` that was said to fail if a write takes 200 ms, and found none. The first write after a sync is always in time, and the tests rely only on that one.

## Tests that draw their seeds anew

None of these failed.

| Tests | Runs of each |
|---|---|
| `TestAgreesWithModel` and `TestTokenNeverRunsTwiceWhateverClocksDo`, which use `rapid` | 145 and 166 |
| The other nine that use `rapid` | 2,000 to 15,000 |
| Gossip's searches for lost nodes | 750 to 12,000; its cost, 220 |
| The lobby's floods and rushes | 140 to 1,500 |
| The sampling of traffic | 211 |
| Those of `core` and `fifo` that count allocations or memory | 58 to 15,000 |
| The planted bug that depends on a hash's seed | 200 |

The simulator's tests replay exactly. We ran them all in two processes, and each printed the same 4,477 fingerprints.
The models in `spec` search every state on one thread, with no limit on time. We read their harness, and ran neither them nor the other planted bugs.

## What is left

A freeze can still fail these four. We changed none of them.

| Test | What it takes |
|---|---|
| `TestConnectsOnlyWhereItMust` | 250 ms, within the few milliseconds of `Dial`. The client then greets every seed, as it should |
| `TestFramesArriveInOrderAndAClosedStreamIsReported` | Freezes of 1.2 s, after which its stream was lost. We take it that they struck during the dial, but did not trace that |
| `TestOutcomes` | 1.5 s, within a call of 2 s |
| `TestADeadMachineBehindAProxyIsGivenUpInTime` | 2 s, since it takes 3 s of its 5 |

## Real nodes under the race detector

We built `tappet` with `-race`, and gave eight packages of `e2e` up to four minutes each. **It reported no race.** `backups`, `feeds`, `journeys` and `publishing` finished, and
`commands`, `members`, `plain` and `splits` did not. In all, 65 tests passed and five failed. One passed its bound on memory, one had scripts run out of time, one got `UNCERTAIN`, and in two `tappet init` timed out.
We put those down to the detector's cost on three crowded cores.
