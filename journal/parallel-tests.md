# Running the tests side by side

`.ci/run` took 21 minutes on 32 cores, most of which were idle. The aim was 10 minutes, and 5 for a quick run, with no test made flaky.
Every figure here comes from a machine that had other work, with a load average of 50 to 200. Trust the CPU times more than the others.

## Where the time went

| Package | Elapsed, s | CPU, s | Why |
|---|--:|--:|---|
| `e2e/tortured` (now `chaos`) | 889 | 2,049 | One test takes a cluster through all 38 faults, in about 11 minutes. |
| `e2e/memory` | 434 | 292 | Floods, one after another. |
| `e2e/disks`, `founding`, `names` | 282 to 307 each | 61 to 109 | Tests that wait, one after another. |
| `sim` | 559 | 473 | The seed was a global that tests overwrote. |
| `sim/planted` | | 387 | Each bug set an environment variable. |
| `spec` | | 1,578 | New models soon made that 2,653. The longest takes about 200 s. |

An earlier review blamed the many waiting tests. It had not run the torture test as CI does, and that one test was half of the time.

## Each change by itself

| Change | Gain |
|---|---|
| The seed is part of a scenario's settings, and tests are parallel | `sim`: 559 s to 138 s, 8 at a time. The second run had `GOGC=400`, which saved 14% of the CPU time. |
| Planted bugs share one build, and each has its own environment | 387 s of CPU time in 76 s. |
| Tests on real processes, 3 at a time | `disks`: 307 s to 113 s. `founding`: 295 s to 88 s. `names`: 282 s to 108 s. |
| Four clusters share the torture test | The longest stretch takes 313 s, and the package 396 s in place of 889 s. |
| CI builds the command once | About 3.5 s of CPU time for each package, which hardly matters. |
| `-short` leaves out the models and most memory floods | 44 minutes of CPU time, and `memory` takes 89 s. |

Raft draws its election timeout from a source that the whole process shares, which looked like a bar to parallel runs that replay.
It is none: only a leader is ever ticked, and a leader does not use that draw. All 2,011 scenario runs had the same fingerprints
before and after the change. `GOGC=400` was not kept, because the mutation tests take a heap of 4 GiB for a mutant that loops.

## The torture test

Much of its time goes to waiting for a node that has been faulty several times to lead again. That depends on the cluster's past, so a
fresh cluster for each fault would be a weaker test. Instead the same seed draws the same episodes and victims, and four clusters each
play 14 of them, beginning 8 apart. Any seven consecutive episodes still strike one cluster. What is lost is a cluster that lives for
eleven minutes, and `-clusters 1` brings that back.

## What failed

The first design was a single `go test ./...`, with four tests at a time in each package of real processes, and the simulator and the models
beside them at the lowest priority. With other work on the machine, at a load average of 200, all of CI took 12 minutes, and 128 minutes of CPU time.
Seven tests failed in ways that look like starvation, among them two stretches of the torture test in their first half minute. The crowd
also gained nothing, since most packages ended long before the slowest.

So each package now runs two tests at a time on 32 cores, and CI has two stages. Everything that computes comes first. Then
`go test ./...` finds those results cached, and the real processes have the machine to themselves.
**This last arrangement has not been timed as a whole.** Its parts add up to about 10 minutes.

Linux's idle scheduling class promised to protect the timed tests better than `nice -n 19`. Beside six busy loops on two cores, a sleeper's
99th percentile of delay was 14 ms with no priorities, 4 to 6 ms with `nice`, and 7 ms with the idle class. `nice` is also portable.

## Two cores, without `lab/apart`

Twelve stub packages used to share out the long tests, so that each fitted Go's ten minutes. Without them, on two cores and side by side,
`sim` takes 462 s and `planted` 304 s. The models cannot fit. On a small machine they now skip, and say which `-timeout` they need; in CI they never skip.

## Planted bugs that outlive a refactoring

Markers in the store's source would survive any edit, but would clutter the code that matters most. So a row still quotes its code,
and the search allows for another file, another layout and one renamed identifier. After the commands and the store of keys were
rewritten, 8 of the 156 old rows no longer matched, and the search found only one of them. The code of six was gone, and one was ambiguous.
So the larger gain is `TestEveryBugCanBePlanted`, which lists every broken row in 4 s once the build is cached.

## One relay, and one way to give a node faults

Three TCP relays became `lab/relay`. Bench and the tests now give a node its faults through `lab/faults.go`, which numbers them.
They had been numbered by hand, and a node ignored a number of 0, so one test of wrong clocks had never made a clock wrong.
Torture keeps its catalogue of attacks, which are built from the same faults and add evidence that they bit. The simulator's faults
act on a simulated world, and can share no code with these. Replies were already read by `resp.Reader` alone; the other two readers are the Go client's and the audit's.
