# What testers found in the faster system

Four models that had written none of the code tested `fb829aed` on real processes, for about 50 minutes each, on three to six cores of a busy machine. Others then tried to break the fixes. The classes of their finds are model-labelled.
[An earlier page](testers-after-1.2.md) has the testers before the work on speed.

| Part | What it ran | Finds |
|---|---|---|
| The work on speed, at and past capacity | Over 15 million checked answers, 1.86 million replies compared with Valkey's through 49 faults, and about 14,600 resends of lone writes in rushes. No acknowledged write was lost, no read was stale, and no replica differed. | 6: B3600 to B3605 |
| The clients, with TLS and logins | 165 planned restarts under four job queues, subscribers and pipelines. 177,000 calls of five libraries with retries off, through 59 faults, had no double write at a forwarder. Certificates and passwords were changed under load. | 8: B3620 to B3627 |
| The operator's tools | The archive in S3 behind a relay with 16,000 faults, through joins, removals, splits, merges and an upgrade from 1.2.0. All 205 restores agreed with its record. The only gap was 2.4 s, at a kill of all nodes. It also made 9 switches and 11 promotions. | 15: B3640 to B3654 |
| A record against the promises | Over 2 million lines at all three kinds of address, with five runs mixed with 1.2.0 or upgraded. No read was stale, and no write was torn. | 10: B3660 to B3669 |
| The fixes of forwarders, scripts and loans | Nine cases of that record, 19,200 keyless calls, and equal writes through pauses and restarts. It also read every test that had changed. | 4: B3820 to B3823, all caused by the fixes |
| The fixes of the archive, the standby, memory and pops | 265 restores through faults and an upgrade, 226 MiB of spilled pages, and 77,900 popped items, of which none went to two clients. | 4: B3840 to B3843, three of them caused by the fixes |
| The fixes of elections and planned stops | Only reading, 60 seeds of the simulator and a test rig. It also read the tests that had changed since. | 3: B3900 to B3902, never shown on real processes |

B3604 is B3626, and B3667 is B3605. Six of the first four testers' finds had come from our own fixes and speed since 1.2.0: B3601, B3602, B3626, B3662, B3664 and B3666. B3648 and B3649 came from a fix too.

## Rushes at 2.5 times the capacity

The aim was 85% of the capacity, and normal service within 2 s of the end. Each row is one run on nodes of one core, before the fixes.

| Address | Answered | Back to normal |
|---|---|---|
| Cluster addresses, with a node killed | About 85%, once it was back | In 2 s, though dials to that node failed for 8 s |
| Plain addresses | 62 to 74% | After over 15 s ([B3603](bugs/3603-a-rush-ends-slowly.md)), or never with 60 hosts ([B3600](bugs/3600-a-full-queue-let-nobody-in.md)) |
| The proxy, while nobody timed out | About 90% | In 1 s |
| The proxy, once clients timed out | About 25%, though the load may have been starved | After over 6 s |

## Tests that the readers found looser

- `restores.TestAHoldIsPutBackByTheClustersClock` has 2 s of slack where it had 1 s, after a reader warned that a busy machine could use that up. Its bug is 5 s.
- `forward.TestAPopThatHasComeRoundIsWithdrawn…` now resets its connection where it closed it, and needs one withdrawal in six tries.
- `filling.TestSlowBackupsOfOneFullSlotStayWithinTheBoundAndFinish` spills to memory, so no test in CI spills to a slow disk.
- Two tests of pops in `queues` skip if they cannot stage their case in three tries.
- The simulator's audit of cuts has 100 ms of slack in runs whose clocks drift by over 0.05%.
- `sim.TestAPowerCutWithLeasesAndTheLongestSyncs` passes with its own seed, and fails with 5 of 60 others.

## What the fixes cost

We ran `tappet bench backend --cores-per-node 4 --rate 150000 --duration 20s` on `fb829aed` and `8be29752` in turn, on 32 EPYC cores of a crowded host. Every verdict was valid.

| Run | Steal time | Write p99 | CPU for a request |
|---|--:|--:|--:|
| Before | 20% | 48.1 ms | 69.5 µs |
| After | 5% | 7.7 ms | 69.0 µs |
| Before | 6% | 7.4 ms | 68.6 µs |
| After | 22% | 27.1 ms | 69.7 µs |
| Before | 6% | 6.7 ms | 69.5 µs |
| After | 33% | 11.3 ms | 67.9 µs |

The CPU is level, and the p99 mostly follows the host. Forwarders and pops were not timed in this way.

## Not tested

Nothing ran over a slow link, since the kernel had no `netem`. Slow disks, the loops' seats on cores, a proxy's loops on many cores, and `import --follow` were hardly tried, or not at all.

## Leads that nobody has followed

- With the first connection left open and a timeout of 3.1 s, writes ran twice in three more cases: two of three nodes paused for 4.5 s, `DBSIZE` first in a pipeline at a paused proxy, and unlimited patience after a pause of 3.2 s.
- `XREADGROUP ... BLOCK` and changes to the functions have no marks or tallies, by reading.
- A pop in doubt lost its item once, when its user's old password was dropped during a pause.
- Celery's worker exits if its node behind HAProxy is cut off, which looks like B3280.
- A connection that has once waited keeps its patient probes for good, so a pool of workers may bring B3013 back.
- In random loads of pops with a proxy being killed, 8 to 21 items were lost in a run, and none without kills. That fits B1821, but was not traced.
- A restarted node's plain address answered only `CLUSTERDOWN` for about 2 s in a rush.
- Two subscribers at a proxy were closed in a run that killed all nodes, and some answers came later than 1.8 s on crowded cores. Neither was traced.
- `tappet salvage` exits 0 with an unproven backup, where `backup --partial` and `restore` exit 3.
