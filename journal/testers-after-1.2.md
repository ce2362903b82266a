# What testers found after release 1.2.0

Ten models had shown 107 bugs on `cba22a2e`, from B3000 to B3103 and a few older numbers. The work that followed that release had been seen by no outside tester.
So three models that had written none of it tested it on real processes, each on three cores of a busy machine. Two more then read the fixes, and tried to break them. The classes of their finds are model-labelled.

| Part | What it ran | Finds |
|---|---|---|
| The core: patches, trials, shared loans, fields that expire | 375,000 writes and 969 handoffs under kills, cuts, full disks and drifting clocks. 1.07 million replies were compared with Valkey's through crashes and power losses. | 4: B3200 to B3203 |
| The standby, three sites, and copies of the new forms | 22 switches and 9 promotions under faults, and 63 full comparisons through backups, the archive, exports and salvage. It found no half-built feature. | 10: B3220 to B3229 |
| A record against the promises, at all three kinds of address | 883,834 lines of record, 1.2 million calls with 2,250 resends, 1.26 million numbered requests, and 68,450 calls of functions. No acknowledged write was lost, and no read was stale. | 8: B3240 to B3247 |
| The fixes of users, the import, verdicts and memory, and clusters mixed with 1.2.0 | 750,503 lines of record in mixed clusters, 20 restores across the two releases, and 1.15 million messages. | 7: B3400 to B3406 |
| The fixes of planned stops, job queues, the archive and restores | Ten planned restarts under 5,416 pipelines, 21,679 calls of ioredis and three job queues, and the archive through restarts, a wipe, a split and new nodes. It did not try the fair queue, TLS or S3. | 6: B3420 to B3424, and the one that is recorded as B3262 |

One of the last two also read every test that had been changed or replaced. It found one weaker, `sim.TestSitesListNothingFromAReplicaThatLags`, which had been made to step round B3380. That bug now has its own marked test.
That reading ended at `49975dd1`, so nobody but their authors has judged the tests that were changed later.

## The older scripts

On `c8dabd96` we ran the scripts of 93 of the 107 bugs, leaving out those on memory and overload, and 74 passed. Nine of the other 19 were fixed after that, and each of those scripts then passed but B3073's, which has the manual's old rules written into it.
The other ten are in the known issues. Those on memory were run by the model that fixed them. We did not run all of the scripts on the later work before the fixes began, so a page says so only where its author found a bug gone.

## What the fixes cost

We ran `tappet bench backend --cores-per-node 4 --rate 150000 --duration 20s` on 1.2.0 and on `22c352e1` in turn, on a machine of 32 EPYC cores that ran nothing else of ours. Its host was crowded, so these runs show little, and cannot tell the fixes from the earlier work on speed.

| Run | Steal time | Write p99 | CPU for a request |
|---|--:|--:|--:|
| 1.2.0 | 45% | 143 ms | 62 µs |
| New | 58% | 15% of the requests failed | 71 µs |
| 1.2.0 | 32% | 21.9 ms | 64 µs |
| New | 29% | 12.6 ms | 69 µs |
| 1.2.0 | 23% | 15.9 ms | 64 µs |
| New | 0.1% | 6.6 ms | 64 µs |

Every verdict was valid. Reading the trains back adds about 2 s to a run.

## Leads that nobody has followed

- `FLUSHALL`, `FUNCTION LOAD` and `PUBLISH` seem to have no tallies, so a resend after a node's death may run them twice. So may a resent `BLMOVE`.
- A restored or promoted cluster may begin with the open tallies of nodes that it never had, and a settling report is dropped if its slot is moving.
- A rider may join its convoy twice if a second slot of its home moves to a lender meanwhile.
- Each splice is charged its whole string in the overlay, so 120 `SETBIT`s in a transaction got a false `OOM`.
- If over 120,000 fields of one hash expire at once, a write to it across groups gets `TRYAGAIN` until they are reaped.
- No merge happened during a switch or a promotion, and no standby had two cells or credentials. `restore --take-over` does not check that the pair's other site is gone.
- To restore a backup with fields that expire into a cluster at level 12 closes that cluster before it fails.
- These were each seen once, and not traced: a write with no answer for 20 s under faults that came back to back; a gap of 3.6 s in the archive under random faults; four holes in subscribers' messages while nodes of 1.2.0 ran; and a salvaged list that was no beginning of the real one.
