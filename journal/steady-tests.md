# Tests that fail by chance

Twice in a row, one test of a full run failed on a fresh machine of 32 cores, though the same commit had passed here.
The aim was a run that passes 99 times in 100, in 10 minutes. **Neither has been shown.** The first would take hundreds of full runs, and we had eight cores for under two hours.
So we read the tests for races, and made rare failures likelier.

## What we ran

All of it ran on eight cores, mostly with 7 to 12 packages at once. That is several times as crowded as CI. The rows leave out `chaos`, and most leave out `memory`.

| Conditions | Runs | What failed |
|---|---|---|
| Crowded | Most packages once, and all but three again after the changes | A proxy's refusal, and RQ's jobs. Nothing the second time |
| Crowded, the tests of under 6 s | 1,764 | Nothing |
| Crowded, the longer tests | About 125 | The booking packages, and B65's test |
| The test's own process stopped for 1 s in every 6 | Most packages once | Two tests of the 5 s, and a flood of scripts |
| The test and all its nodes stopped likewise | Each package once | Readiness among strangers, RQ's jobs, a flood of scripts, and a pipeline of large replies |
| A third of all processes started up to 0.6 s late | 333 tests | Two floods of connections, a flood of scripts, B65's test, and a script that ran out of time |

We had guessed that a frozen machine would cause elections everywhere. It does not, since timeouts count ticks.
The fourth row was an accident: our first script to stop a tree of processes found none of the children.

## Causes that were removed

| Test | Cause | Change |
|---|---|---|
| `TestAProxyIsNotPutBehindAnother` | The deadline cut the client's last greeting short, which hid why the others had failed | The client keeps the cause |
| `TestTheBookingPackagesForNodeAndPython` | A proxy listens before it has met its cluster. The test killed the only node that it knew of | `StartProxy` waits for an answer |
| `TestLibrariesWithNoClusterMode…` | RQ's worker is slower than the program that adds jobs, and had a minute for its whole backlog | The wait ends once no job has run for a minute. Every job must still run |

The last run of torture also found a deadlock that was an hour old, [B370](bugs/370-a-helper-that-two-waited-for.md).

We tried a stopwatch that left out freezes (`5b76b9d4`), for the tests of the 5 s and of readiness among strangers. An independent review by another model found it weaker,
since it cannot tell a frozen machine from one that has starved only the test's process. We removed it, so a freeze can still fail those tests.

We found these by reading, and never saw them fail.

- `LeaderOf` gave up during an election, and now waits. A test in `disks` had its own copy of it.
- A test's directories could be deleted while its nodes still ran in them.
- Two tests of `WATCH` began before the leaders had settled, and a hand-over ends a watch.
- One test in `clients` connected to a node that it had only just started.
- Chromium had 20 s for its first start on a new machine, and now has a minute.
- Two packages put their busy loops on the same core, and a test that floods the disk ran beside those of the 5 s.

## The order in CI

`memory` wrote 13 GB, while other packages were timing failovers on the same disk. The tests that write 11 GB of that are now `filling`. CI has three stages.

1. All that computes for minutes, `memory` and `filling`, and then the race detector by itself. The tests of `disk` wait, since one of them fails if a write takes 200 ms.
2. Most of the rest, six packages at a time and the longest first. The four stretches of torture begin at once, and no longer queue behind the other tests of `chaos`. They take 316 s, where the package took 409.
3. `scripts`, `slow` and `strangers`, with the machine to themselves. They had most of the failures that came from crowding.

The third stage costs about 150 s. We chose that over a likelier failure. By the times of the parts, a run should take about 13 minutes in place of 15.
That is an estimate, and the quick tier was not timed.

## What is left

| Test | Measured | Limit |
|---|---|---|
| A power cut on slow disks | 1.9 to 3.2 s in 25 runs | 5 s |
| A majority with two laggards | 2.4 to 3.7 s in 12 runs | 5 s |
| The same with a restart (B65) | Under 5 s in 12 runs. In two crowded ones, 7.1 and 7.2 s, which we did not trace | Its mark excuses less than 7 s |
| A flood of slow scripts | Leaders moved in three crowded runs of four, two of them with freezes | No election |
| Logins, and a node's return, during a flood of connections | 5.7 and 6 s, once each when crowded | 3 and 5 s |
| A script that publishes 4 MiB | It ran out of time once when crowded | 100 ms |
| Torture's longest outage, and its wait for a whole cluster | 2.5 s and 47 s | 5 s and 60 s |
| A node's memory | Up to 85% of the bound | The bound |

We put the failures in this table down to crowding because they came only then. We changed none of these limits.
A freeze of a second can still fail torture's limits on time, and any test that expects no `UNCERTAIN`.

Twice, every sync on the machine took 2 to 4 s for over three minutes, and a few dozen runs failed. Those that we read had only timed out.
The first stall began during a run of 1,000 nodes. In the second the device was idle, and the writers were queued in Linux's writeback throttle, with 7 GB of dirty pages.
It ended soon after we stopped the load. CI now calls `sync` after its first stage, though we have not shown that this prevents it.

## The first full run in the new order

It took 11 minutes 40 s, and `TestStrangersTakeNoMemoryLeadershipOrMetrics` failed: its first flood seemed to have caused five elections.
We founded 120 clusters with no flood at all, and in one the sum of terms still grew within 150 ms of the cluster being called steady.
The wait went by a node's gossip, and the count by its replicas' status, which is refreshed every 50 ms. The count now takes the later term of the two. After that, it grew in none of about 280 clusters.

Under the race detector, `TestHeavyUsersShareOneWindowAndALightOnePasses` once ran out of its 30 s on eight crowded cores, and `TestClientThatDoesNotReadIsToldSo` once had its connection reset. We traced neither.
The race detector now has the machine to itself. The next full run passed, in 13 minutes 54 s.

## A third failure, and a wider search

The next run on a fresh machine failed too, because a node hung ([B530](bugs/530-a-task-that-took-the-lock-twice.md)). So we gave 24 cores to repeating the tests for about 95 minutes.
There is a page each for [torture](steady-tests-torture.md), [clients](steady-tests-clients.md), [operations](steady-tests-operations.md), [floods](steady-tests-floods.md) and [single packages](steady-tests-packages.md).
That found six more bugs in the product, and about a dozen tests that assumed too much. One failure showed only after the earlier tests of its package, so repeat whole packages.
It is still not shown that 99 runs in 100 pass. The full run after those fixes passed in 14 minutes 18 s, where the target is 10.

## Two cores

We ran every package on two cores, two packages at a time, though not in one run. Two did not fit Go's default of ten minutes, and the rest passed. The models skip themselves there.

- `chaos` is now two packages, which take 309 and 237 s.
- The simulator's tests need about 15 minutes of CPU time, and share the cores with the planted bugs. They use the simulator's unexported parts, so they cannot simply be divided.
  We would not play fewer seeds, so the README's command now has `-timeout 30m`.

## The quick tier

`go test -short ./...` took 3 minutes 6 s on 32 cores, where the target is 5. But it runs 32 packages at once, and **two tests failed.** A flood of endless scripts moved a leader,
and three logins in four took up to 3.2 s during a flood, against a limit of 3. Both are in the table above, and CI runs them alone for that reason.
We changed neither test. The README's command now has `-p=2`, so that a large machine is no more crowded than two cores are.

## A cluster that was called steady too soon

The next full run failed in `TestStrangersTakeNoMemoryLeadershipOrMetrics`. Its first `/readyz` got 503 before the flood had made a connection.
The tests' wait for a steady cluster ended once each group had its preferred leader, though the newest of those might not commit yet. So the 503 was true.
We founded 260 clusters, 16 at a time and with no flood, and asked each at once. Twenty were unready. The wait now also requires every group to commit, and then none of 260 was.

With `-timeout 30m`, the simulator's tests passed on two cores in 15 minutes.

## Building first, and leaving the strict tests alone

Two whole runs in a row each failed one test, and a model that repeated 120 new tests saw three more fail. Each of the six had a cause of its own: see [the queues'](unsteady-queue-tests.md), and the pages of B3033, B3065 and B3320.
But the script had made them harder to trace. It stopped at the first failure, lost the nodes' logs, linked tests while others were being timed, and ran the strict tests four at a time beside torture.

It now builds every timed test in its first stage, keeps each step's output and the failed nodes' logs in `bin/ci`, goes on after a failure, and ends with a list of the failures. The strict packages run one at a time, after torture.

| Stage | Seconds, on 32 cores |
|---|--:|
| Installing, and all that computes | 406 |
| The race detector | 176 |
| Torture, with the other timed tests beside it for its first seven minutes | 717 |
| The strict packages | 397 |
| The scripts of open bugs | 98 |

That first run passed, in 30 minutes where it had been 24. Torture outlasted the tests beside it, so four of their packages now run at once in place of five.

Our first version kept count of its jobs with `wait -n`. That can fail if a job has already ended, which would have skipped packages in silence, so it uses `xargs`.
The testers' scripts for the bugs that are open from B3000 on need `-reported=true` as well as `-open=true`, and CI leaves them out. Several flood the machine for minutes, and a mark that allows either outcome would tell it nothing.
