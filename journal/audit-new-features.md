# The audit of types, scripts, queues, the proxy and splits

A model that wrote none of the store made this audit, and all its verdicts are model-made. No person or outside firm has reviewed it.

**No run lost data or gave a wrong answer.** One seed left a group with two voters (B181). Several runs missed a time limit, and [each is listed](#what-failed). The promises are numbered in [audit/promises.md](../audit/promises.md).

## Method

Four tools ran on fresh seeds: [audit/](../audit/README.md), `tappet torture`, the simulator, and a second auditor that is kept outside this repository. That one gives each node its own
network and file system, and cuts power and skews clocks. It was changed only to name its cluster. All ran on one machine of 32 cores, whose load average was mostly between 100 and 450.

A search for a legal order would need a model of every new command. So the new cases make the store reveal its order instead:

- **Transactions and scripts.** Each also appends its id to a list, or reads that list's length. The list must have every acknowledged write once, no refused one, and respect real time.
  Redis 7.0 then replays them in that order, and every reply must match. A watched write must directly follow the length that it saw.
- **Queues.** Every item is unique. None may be taken twice, overtake another, be missed by a null, or vanish unless a pop is in doubt.
- **Scans** must find 400 lasting keys or members exactly once while others come and go.
- **Three ways in.** A third of these clients use the proxy, a third plain addresses, and a third tokens at the cluster addresses, where they throw away one reply in twenty.

Two controls showed that these checks can fail. With a disk rolled back together with its witness, those of transactions, replies, queues and `XREAD` all did.
With a client that left out its tokens, watches and raised errors, and some steps of its scans, so did those of watches and scans.

Groups run side by side only in a full turn. A build that counted such turns had at least 1,360 in the case *flood*, but only 60 with the race detector.
So two more race builds had the threshold lowered to two requests, and had 4,960 and 10,180. None of the three reported a race.

## The runs

The first pass was on `7a0c507a`, `cae92f8d` and `5114a3c6`, while features were landing. The repeat was on `79541d7c`. The figures are operations that were checked.

| Run | First pass | Repeat |
|---|---|---|
| audit, *plain*: 133 faults | 6,292,290 | 6,509,231; stopped after `tappet check`, before Porcupine had finished |
| audit, *growth* | 7,116,320 | 4,908,475 |
| audit, *recovery*; and *checker*, *damage* and *memory* | 4,860,070 | not run |
| audit, cases that held | 97 of 100 | 97 of 102 |
| In those: strings | 1,481,763 | 1,444,361 |
| Replies compared with Redis | 148,434 | 173,734 |
| Watched transactions that ran | 13,654 | 14,856 |
| Checks on queues; entries followed | 174,571; 35,573 | 199,213; 41,356 |
| Whole scans | 2,586 | 2,518 |
| Requests timed at the proxy | 131,397 | 192,597 |
| Increments in the flood | 4,432,918 | 5,197,303 |
| Second auditor | 1,809,053; with TLS and wrong clocks, 1,425,418 | 1,807,722; with leases, 786,978 |
| Torture, with scripts, watches or the proxy | 1,247,753 | 501,086 |
| Torture at 100,000 requests a second, through one fault | not run | 7,258,060 |
| Seeds of the simulator, of which none failed | 46,632 | 7,007 |
| Its runs with collections, transactions, scripts, pops or handoffs | 1,500; two failed | 1,500 |

A last repeat of three minutes ran on `eb88ed22`, with a load average of about 40 and no freeze. Five cases held, with 247,192 operations on strings, 154,210 replies compared with Redis
and 16,174,347 increments. B67 was among them. The run of torture and the run with leases that had met a freeze were repeated once, with their seeds, and held: 183,008 requests and 1,202,943 operations.
Of 19,550 more seeds, one failed. That makes 73,189 seeds, where 100,000 were planned.

## What failed

The repeat ran too much at once on 24 cores, and so starved itself. The whole machine was also frozen six times, for 13 to 119 s. Each freeze moved the wall clock on, and not the monotonic one.

| Failure | Evidence | Verdict |
|---|---|---|
| Seed 918501179 on `eb88ed22`: a group has two voters | The map moved group 1 from five members to two, while group 0 had five. The run ends there, so it does not show what follows | Real, and open (B181) |
| B225, with its marks ignored: leaders changed in two floods of seven | They ran beside the last repeat, and not on an idle machine | A known issue |
| P39, both passes: a single node waits after a reboot | The manual says so | Real, and by design |
| P34, both passes: a slow leader took 4.5 s to give way | It ran beside `cd4e996`, a fixed number of times. Starved, five pairs took 1 to 30 s and 10 to 30 s. With a load average of about 25, two pairs all took 0.8 to 0.9 s | Starvation, and not new |
| B65, both passes: 8.8 s and 5.5 s | In the same pairs, starved: 4.6 to 5.2 s, and 4.4 to 5.1 s for `cd4e996`. Otherwise 3.9 s and 3.8 s | A known issue, made worse by starvation. Nothing came near the 8.8 s again, which is unexplained |
| B67: 5.7 s after a power cut on slow disks | A freeze fell within it | Probably the freeze |
| Torture: some probes went 9.1 s without a write | The clock leapt 59 s while they were resending, so their tokens grew too old. They resumed together as their calls' 10 s ran out. Groups were handing slots over all that time | Very probably the freeze |
| A write of 18.7 s in *plain*; 13 s unserved and 33 late returns of `Do` with leases; holds up to 2.2 s late in `demo`, which struck no fault | These three clusters were slow in the same 40 s, just after the longest freeze | Very probably the freeze |
| P93, only in race builds: 16 answers of just over 2 s, and later 78, some of 5 s | Tasks were waiting for a core some 70 to 80% of the time. No ordinary build missed the limit | Starvation of a slow build |
| In a race build, one short script ran out of time | It said that it had changed nothing, which was true | The same |
| Two simulated blocking requests outlived their deadlines | Commit `b5e8f2cc` mended that symptom, and 300 new seeds passed | Real, and fixed |
| Torture miscounted leaders after a split, and crashed on `--forwarded --scripts` | Both were in the tool | Real, and fixed |

Three checks of the audit were themselves wrong. The first replay compared stream ids that come from a clock. One check required `MULTI` to be refused, and one that nine nodes dissolve their second cell.
The last two were replaced (`1e5029c0`, `e0cf00e1`), and other models confirmed that each is as strict.

The second auditor saw go-redis reorder a few pipelines at the cluster addresses, as the manual warns: 4 of 6,295 in the repeat. It counts those, and does not judge them.

## Each promise

*Held* means that the runs above tried it and found no breach but those just explained. An open [known issue](../docs/known-issues.md) breaks its promise even if no run met it.

| Result | Promises |
|---|---|
| Held | P1 to P6, P8 to P19, P21 to P27, P29 to P33, P35, P37, P42 to P44, P46, P47, P49, P50, P53 to P58, P61, P64 to P68, P72, P74, P75, P78, P79, P83 to P85, P88, P92, P94, P96, P99 |
| Broken in these runs, in time only | P7 (B65); P34, when all nodes are starved; P38 to P40, for a single node after a reboot |
| Held in these runs, but broken by a known issue | P20 (B119); P28 (B124); P36 (B39); P45 and P48 (B97); P51 (B103, B131); P52 (B46); P60 (B30); P62 (B104, B106); P63 (B31) |
| Broken in the simulator, or in the project's own test | P41 (B181); P87 (B225) |
| Unchecked | P70, P80, P82, P86, P101 |

These were partly checked:

| Promise | What was left out |
|---|---|
| P59 | Holds and tokens across a restore |
| P69, P71 | The full peak. Torture ran two thirds of it, starved, and a sixth of its requests went unanswered |
| P73, P100 | All but an upgrade in place from `cd4e996` |
| P76 | Clients other than go-redis and rueidis |
| P77 | Planted bugs. Torture's one false verdict is above |
| P81 | All but about 45 commands, and their replies in RESP3 |
| P89 | The order among blocked clients, and that a wait never ends in an error while a majority serves |
| P90 | Wrong clocks |
| P91 | Scans of one node, of hashes and of sorted sets |
| P93 | The time limit at a plain address. The proxy's was judged at the client, to 2 s |
| P95 | Repairs that must wait |
| P97, P98 | Moving one node at a time; an older copy among those salvaged; that salvage changes no file |
| P102 | The proxy |

## A reading of late changes to tests

| Change | Verdict |
|---|---|
| `WAIT` answers 1 (`058d4155`) | As strict. It still requires exact replies, now also of a single node. The test that went covered code that went |
| `checkShape` (`ba1f212f`) | Stricter |
| The comparison of Lua with Valkey | Fair, since idle times and the order of a Lua table may differ. But `XINFO`, `XPENDING`, and `XREAD` in RESP3 are no longer compared through a script |
| Two tests marked with B225 | **Not as strict.** The marks excuse an election or a failed command on any machine, starved or not, so those tests would no longer notice if slow requests ceased to be paced. Running fewer packages at once in CI also lightens the load that showed it. B225 is an open bug, and neither change is a fix |
