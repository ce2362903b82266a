# The audit of requests across groups, merges, scrubbing and upgrades

A model that wrote none of the store made this audit, and all its verdicts are model-made. No person or outside firm has reviewed it.
The promises are numbered in [audit/promises.md](../audit/promises.md), where P117 to P125 are new.

**No run lost data or gave a wrong answer.** The simulator found a false alarm of scrubbing, which is fixed (B511), and two stalls, which are open (B510 and B512).
The audit missed the last few faults that [a close reading](lending-review.md) found at the same time, and a deadlock that torture found (B370), though the builds that it ran had them.

## Method

- **Banks.** A bank has five accounts in different slots. A request reads or changes up to three, in any order, as a transaction or as a script that may leave keys undeclared.
  Each write appends its id to its accounts' logs, and each reply tells their lengths. That orders the requests with no search. The order must have no circle, respect real time, and explain every balance.
  Clients use the proxy, plain addresses and cluster addresses. Two more banks use the same keys in numbered databases, and the file of `tappet changes` must have every balance of them all.
- **Journeys** are held, sold, freed and read with `MSETEX`, `MSETNX`, `DEL` and `MGET`. None may be half sold, and no two holds may overlap.
- **Collections** with no tag are changed together, and Redis replays the result.
- **Backups** are taken every 2 s. Up to eight are restored, and each must have all or none of every write, and all that was acknowledged before it began.
- **Scrubbing** runs every second in those cases, and may name no replica. In one, every log and snapshot of every node is damaged or deleted. Once the nodes say that they have replaced them, all are killed.
- **A rolling upgrade** goes to a build that was altered to speak one more format level, since there is no real next release.

As a control, a build let a read see a key that was lent. The check of the banks found 45 breaches. The other new checks have had no control.

Two cases were wrong at first. That of merges took backups throughout, and so nothing merged, as the manual says. One backup puts merges off for 30 s.
That of the limits expected 200 independent undeclared keys to need 200 runs of a script, and then failed on a redirection and on a slip of its own.

## The runs

They had two to eight cores of a shared machine, whose load average was between 40 and 90. Most ran on `ccec716f`.
The cases of merges, limits and feeds, the second auditor, the last four runs of torture and 2,360 of the seeds ran on the store of `eed089fb`.

| Run | Size | Result |
|---|---|---|
| Banks while processes fail | 108 faults | Every answer was right. Three of 5,277 requests through the proxy took over 2 s |
| Banks while the network fails, with and without leases; while disks deceive; through splits | 87 faults | Held |
| Banks through merges; with rotting files; through an upgrade, a roll back and an upgrade | 8 strikes; 329 files; 18 restarts | Held |
| The limits; a partial backup after merges; an upgrade from `cd4e996`; feeds through splits | | Held |
| On `f41d9df6`, with `BLMOVE` across groups added: banks while the network fails, and through merges; the limits | 121,874 checks | Held |
| Torture with journeys: with scripts and watches; through the proxy at 3,000 a second; at 21,000 a second; with leases | 4,906,712 operations, 33 faults | Held |
| Torture with journeys through the proxy, at 10,000 a second | 742,822 operations | Valid, but it failed, since only 25% of its requests were answered on three cores. On eight, the same seed had 99% answered |
| The second auditor, with and without leases | 502,370 operations | Every answer was right, but both runs failed on limits of time, the 5 s among them. Clients and nodes shared two cores |
| The simulator's plain seeds, 90,000 of them from 8510000000 | 92,000 | One failed |
| Its seeds with journeys, undeclared keys, merges or scrubbing, most from 8520000000 | 16,310 | Six failed |

The missed limits of time are probably the machine's, but that was not shown.

## The seeds that failed

| Seed | Verdict |
|---|---|
| 8510010284 | **B510, open.** With leases, round trips grow to over 300 ms just as a bare majority is left. The leader steps down as too slow, but only it has the log to win. It is elected again 3.6 s later, and the group misses the 5 s |
| Merges, 8520017185 | **B512, open.** A split adds a group of four, and two of those are wiped before it has had a leader. It holds no key, but it was neither founded nor given up within a minute, and its founders could not leave. No merge was involved |
| Scrubbing, 8520000033 and 8520004062 | [B511](bugs/511-a-frame-without-its-padding.md), fixed |
| Journeys, 8520002099: "a win without a quorum" | The simulator's own fault, which is still there. The candidate had its new term when it wrote batch 673, which was synced. The guard filed its vote under 674, the second batch of that turn, because `guardBatch` covers only leaders |
| Scrubbing, 8520005128: "replicas did not converge" | Likewise. Six groups each log a comparison every 300 ms, so there is no instant at which all have applied everything |
| Journeys, 8520002244 | No verdict. The checker gave up after two minutes on 20 unanswered transfers. The simulator has since begun to tell it when each write was logged |

## Each promise

*Held* means that these runs tried it and found no breach.

| Result | Promises |
|---|---|
| Held | P1 to P6, P103, P106, P112, P115, P117, P120, P121, P124 |
| Broken | P7, in one seed (B510), and in the starved runs above; P94, in one seed (B512); the proxy's 1.8 s, in a starved run |
| Partly checked | P118: package booking only by torture. P119: not how soon a key is served. P123: not the thresholds, nor the 5 s during a merge. P125: only that it raises no false alarm |
| Not checked | P122, that a tagged script gets `ERR` outside its slots, the speeds of journeys, and what `recover` and `--partial` keep of a request across groups |

The other promises were checked only as far as the usual loads and torture touch them. Their own cases were not run.

## The changes to tests since `35f38e82`

The model read every change to an existing test or helper up to `f41d9df6`. **No check of lost data or of a wrong answer was eased.**

| Change | Verdict |
|---|---|
| `e2e.Stopwatch`, in the tests of the 5 s and of `/readyz` | **Weaker, and so taken out again.** It left out every gap of 500 ms in the test's own process, with no cap, and could not tell that from a frozen machine |
| `e2e.AskLeader` and `e2e.LeaderOf` | **Weaker.** The first let a running node refuse a connection, and has been put back. The second still waits 30 s for a leader, where it failed at once |
| The simulator excuses groups that may merge from its audit of service | **Weaker than it looks.** That lasts all their lives, so it never checks the 5 s of a group that merges. No older run has such groups |
| The test of job queues waits for as long as jobs run; the browser has longer to start; tests that keep time have more of the machine | Weaker in time only, and in none that is promised |
| The simulator's script with undeclared keys declares a bare tag | As strict. It has the same home, and one more undeclared key |
| `guardBatch` | As strict. It credits a leader only with what a batch really has, once that is synced |
| The relay of backups names their questions | As strict. Its traps still hold the real freezes, though none holds a question |
| The simulator moves a journey's call up to when it was logged | As strict, since any order of those calls is an order of the real ones |
| A machine has recovered without an idle disk, so brief holds go on; torture lets groups split; marks of B40, B126, B260 and B351 are gone | Stricter |
| Expectations of `CROSSSLOT`; the new stages of `.ci/run` | As strict. The first follow the design, and every package still runs |

## The repeat after the last fix

The check ran again on `3892c4e4`, with seed 1799428005. Only documents, one test helper and the order of CI changed afterwards.
All its parts ran at once on 32 cores, beside other tests, at a load average of up to 145.

| Part | Result |
|---|---|
| 19 cases of the audit, with 7.4M operations | All held |
| The second auditor, with and without leases | Both held |
| Three runs of torture with journeys, with 5.2M operations | Every history was valid. **The run through the proxy failed,** because only 45% of its requests were answered |
| 5,900 fresh seeds of the simulator | All passed |

To learn whether the crowding was the cause, we ran the failed seed on 16 cores of its own. It answered 99.6% of its requests, and all but two without journeys.
That does not undo the failure. Journeys through the proxy have now twice lost most of their throughput when short of CPU, and we have not traced why.
Our guess is that a popular pair of seats saturates, and that its slow replies hold up the others on a shared connection.

In that run the live checker also gave up on 15 windows of journeys' seats. The verdict came from checking the whole history afterwards.
