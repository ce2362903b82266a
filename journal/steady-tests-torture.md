# Chance failures in torture

The aim was that `lab/e2e/chaos` fails in fewer than one run of 100. **We have not shown that.** That would take hundreds of runs, and we had eight cores for an hour and a half.
So we looked for the promises that come nearest to their limits, and played those episodes by themselves. That found one fault, [B540](bugs/540-a-group-that-crawled.md). We changed none of these tests.

## What we ran

A cluster with its load keeps about 1.7 cores busy. We mostly ran four at once, so the cores were 95% busy, which is more crowded than CI.

| What | Runs | Failures |
|---|---|---|
| One of the four stretches of `TestAShareOfTorture` | 30, of which 11 came after the fix | 1 |
| One of the package's other tests | 83, and each at least three times | 0 |
| One to three episodes on a new cluster | 598 | 1 |
| Three episodes, with the nodes under the race detector | 16 | 1 |

The last two hangs were in turns whose groups run side by side, and torture's load seldom fills such a turn. So in 46 of these runs, and in all under the race detector,
we lowered the threshold from 128 requests to 4. No node hung, and there was no race.

## The failures

- A power cut on slow disks stopped some groups for 6.5 s. We had started seven clusters at once on the eight cores. The logs do not show the elections, so we only infer that starvation was the cause. With four clusters it took about 1.5 s.
- In one episode that we played alone, one of three faults did not bite. CI's stretches have over 20 faults each, and a quarter of them may miss.
- Under the race detector, hostile clients stopped two groups for up to 10 s. We did not trace that. CI does not run nodes in this way.

## The margins

This table leaves out those three runs, and the others under the race detector.

| Promise | Worst | Limit | Why |
|---|---|---|---|
| The cluster is whole again | 52 s | 60 s | A node that gives way during its probation rests for 50 s, and must then be willing for 2 s. Torture's next fault often comes in that probation. These are timers, so we left them |
| Memory | 84% | The bound | Hostile clients make garbage until the heap reaches the collector's limit, which is 83% of the bound. About 50 plays went no further |
| A majority serves | 4.0 s before B540's fix, and 2.8 s after | 5 s | A whole restart also took 3.5 s beside the seven clusters |
| A leader's word on its health | 2 s before the fix, and 1.5 s after | It fails at 2.5 s | The worst came with throttled uplinks |
| A minority refuses | 2.1 s | 3 s | The deadline is 1.8 s, and one fault slows the clock by 10% |
| A hold ends on time | 0.53 s | 1 s | The next worst was 0.24 s |
| Requests that fail | 6% | 20% | `late-delivery` fails them on purpose |
| Faults that miss | 1 of 24 | A quarter | Flipped bits can land in unused space |

The live checker gave up on no window, and no history of journeys or collections took over 0.3 s to check.

`TestTheAuditCatchesASaleThatIsTheSameValueAsItsHold` needs one lost sale. We counted 16 to 27 in each of eight runs, so it leaves nothing to chance that matters.

## A machine that freezes

In 40 more runs we stopped the test and all its nodes for 1 s, about 80 times in all. Five runs failed.

- In three, the freeze came while no fault was in force, and holds ended 1.03 to 1.07 s late. We did not trace that. **So a freeze of a second between episodes can still fail CI.**
- In two, an episode that we played alone had a fault that did not bite.

A refusal took up to 2.84 s of its 3. A probe saw no real freeze of over 0.2 s in 70 minutes, and no sync of over 0.5 s.
