# Pops in an outage

Sidekiq hangs up on a `BRPOP` that has had no answer for 7 s. If that pop is in the log and commits later, its job is gone ([B1614](bugs/1614-a-pop-commits-after-its-client-left.md)).

A design that narrows this loss was built and measured, and then [taken out again](#why-it-was-taken-out). It begins with the commit "Hold a blocking pop until the leader has just heard from a majority" (735b93e1),
and "Take out the holding of pops until a slow seed is explained" (f61d691f) removes it. "After" below means with that design.

## How the lost pops got into the log

A leader decides a write at once, and goes on doing so until its entries have waited far too long. So there were three ways in.

1. The pop was being committed when the outage began.
2. A worker finished its job just after that, and its next pop was decided before the leader could know.
3. A push arrived just after that, and woke a waiting pop, which joined its entry.

Only the first is forced on a server. This was read from the code, and the figures below agree with it.

## Options

| Design | Verdict |
|---|---|
| **A pop takes an item only within 2 ms of a commit or a confirmed round, and otherwise waits for a round** | Built. It closes the second and third ways. A held pop has done nothing, so nothing that is acknowledged changes, and there is no new form and no new model. |
| Every pop waits for a round of its own | Not built. A busy queue would pay a round trip for each pop, and only 2 ms of danger would go. |
| A lease counts as proof | Not built. A lease outlasts the start of an outage by longer than most jobs take. |
| A pop is a reservation that its forwarder confirms or undoes ([incurable.md](incurable.md)) | Not built, for lack of time. It is the only one that closes the first way too. It needs a second commit for each pop, a new form and a model, and the pops of one queue would wait for each other. |
| The forwarder gives an unclaimed item to the next equal pop | Not built. Another client may have seen the queue without the item before that pop began, so the history would not be linearizable. |

A held pop uses the list of requests that wait for loans, and a woken one claims its keys meanwhile, so it keeps its turn. A move keeps its item, and is not held.

## Figures

Three nodes and a proxy shared four cores with the workers, on a machine with a load of about 45. The workers are Go code that pops and hangs up as Sidekiq does.

`go test ./internal/lab/e2e/queues -run XXX -bench Pause -benchtime 8x` pauses both followers for 9 s under ten workers. All eight clusters ran at once.

| Jobs lost in a pause, as a mean of eight | Before | After |
|---|---|---|
| A backlog of jobs of 100 ms | 8.9 | 0 |
| A backlog of jobs of 10 ms | 6.3 | 3.5 |
| A backlog of jobs that take no time | 8.1 | 8.0 |
| Idle workers, and ten jobs that arrive 20 ms into the pause | 2.5 | 0 |

An earlier run of four pauses gave 5.0 and 0, 1.5 and 3.0, and 10 and 10 for the three backlogs. So at 10 ms the gain is within the noise.
A worker's chance of losing a job should now be about the part of its time that it spends in a pop. With the shortest jobs that is all of it, and this design gains nothing.

`-bench 'Workers|PickingUp' -benchtime 1500ms` uses a healthy cluster. The builds ran alternately, three times each.

| | Before | After |
|---|---|---|
| Jobs a second, 1 worker, empty jobs | 427, 520, 295 | 419, 440, 532 |
| 10 workers | 3,827, 3,556, 4,699 | 4,458, 4,210, 4,461 |
| 100 workers | 17,893, 17,452, 16,983 | 18,340, 16,538, 18,884 |
| 1 worker, jobs of 10 ms | 80, 77, 79 | 79, 77, 72 |
| 10 workers, jobs of 10 ms | 771, 732, 761 | 731, 716, 720 |
| From a push until an idle worker has the job, median in ms | 1.96, 2.05, 2.07 | 3.32, 3.47, 3.56 |

So a pop in a quiet group costs one more round trip between nodes, and a woken one no longer shares the push's commit. Distant nodes were not measured. There such a pop should take twice as long.

## What went wrong

The first version let a plain `LPOP` pass a waiting pop. When a pop that is between two tries never comes back, its claim ends after 0.5 s, and the requests behind it will give way no longer.
The next waiter was held for a round, and lost its item to them. An existing test caught that. Such a waiter now goes ahead with no round, which in an outage can still lose its item.

The simulator then caught a forwarded pipeline whose `LPOP` passed the pops that its own pushes had woken. Such a batch runs within one entry, and cannot wait in the middle.
So it now waits for the round before it begins. The figures above were taken before this change. One gap in fairness is left: a request that has already waited 0.5 s gives way to no claim, and so can pass a held pop.

## Why it was taken out

With it, seed 87 of `TestRandomRunsWithForwarders` passed, but took 196 s on busy cores, and over 35 s alone. With the holding switched off it took 7 s. One sample of its stack was in the audit's digest of retry records.
The seed may merely have taken another course, or held pipelines may pile up records. There was no time to find out, nor to run the seeds again on the latest forwarder.
Explain that seed, and then revert the removal. Four tests of package `group` need one more round with the design, and the revert gives them that.
