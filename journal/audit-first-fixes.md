# Auditing the first fixes

These are the runs from `8d8a9ea` to `47a440a`, as they were reported then. [audit-after-the-fixes.md](audit-after-the-fixes.md) has the present result.

## The check of `47a440a`

An AI model that wrote none of the fixes ran 22 jobs on `47a440a`, once each, with fresh seeds and six cores of a busy machine: 48,857,436 operations, and 27,652 faults,
of which 26,802 are two cases' strangers and repeated requests. **None shows lost data or a wrong answer.** The names are those of [the earlier runs](#the-runs).

| Run | Seed | Operations | Faults | Result |
|---|---|---|---|---|
| 34 cases: lost data and wrong answers | 183303108 | 1,713,080 | 3,282 | held |
| the other 36 cases | 163859930 | 2,574,913 | 23,731 | **5 broken:** B39, B40, B46, P39 (the cost of B2), and B37's power cut (B67) |
| mixed | 52120970 | 3,055,236 | 12 | held |
| torture | 263385792 | 1,702,421 | 14 | held |
| plain | 269678043 | 7,570,409 | 133 | held |
| leases | 480864638 | 1,492,764 | 8 | held |
| tls | 204516574 | 980,157 | 6 | held |
| clocks | 703564587 | 1,576,753 | 5 | held |
| dates | 10431060 | 531,612 | 1 | held |
| lines | 870948104 | 1,560,404 | 6 | held |
| one | 107674906 | 565,440 | 5 | held |
| three | 838824865 | 930,526 | 6 | held |
| ten | 3289714 | 1,607,209 | 7 | held |
| small | 382380696 | 194 | 400 | held |
| checker | 869581348 | 6,851 | 0 | held |
| restore | 712964786 | 1,824,989 | 10 | held |
| `-only growth` | 796550282 | 4,578,835 | 13 | held |
| laggards | 66411805 | 255,046 | 1 | **failed its auditor:** one call took 5.03 s |
| far | 590844037 | 104,186 | 1 | **broken:** B65, 5.7 s |
| unreached | 494077431 | 292,218 | 1 | **broken:** B58, for as long as the fault lasted |
| thin: links of 5 Mbit/s, then a split at round trips of 300 ms, with large values | 65204803 | 446,205 | 2 | **broken:** B37, 6.4 s in the split |
| peak: torture with 2 million seats, asking for 150,000 requests a second | 410455426 | 15,487,988 | 8 | **broken:** B39 |

- **[B67](bugs/67-a-start-syncs-too-often.md) is new.** With syncs of 200 ms, the cluster served 5.7 s after a power cut. The nodes spent 2.7 s of that opening their disks. The case had held on `fd74002`.
- **B37 and B39 are named by their symptoms,** and were not traced. In *peak*, a minute after a congested uplink, that node still had a follower that it could not bring level. The history was valid, and no group went 1 s without a write.
- ***Laggards* failed as before,** with nothing to spare: no group stopped for over 4.8 s. The Go client said `ErrOverloaded` 758 times there, 281 times while a sole node's disk hung, and 26 times under a loss of 25%. Those were not judged.
- **go-redis reordered 66 pipelines,** each after a timeout or a broken connection, and none with every attempt answered.
- B64 did not show, and is still open. B12's case still ends before its attack.

Not run since the fixes: the parts `leases` and `tls`, and the rest of `recovery`. Nor were 1,000 nodes, systemd or Docker.

## What it found earlier

- **B64, new.** With most clocks wrong, a new leader begins its count of refused tokens afresh. After a power cut and a hand-over, `tappet status` exited 0
  for 4 s in which a group took no token, and `/readyz` went from red to green and back. No answer was wrong.
- **B65, new, and what is left of B35.** In *far*, two of the three nodes that return are 4 s behind. Some groups served after 6.1 s, and the Go client after 6.7 (22.5 on `8d8a9ea`).
  A second run, on `6112ff9`, took 6.1 and 6.4 s ([the trace](bugs/65-sixteen-snapshots-at-a-time.md)).
- **Two fixes cost more than P38 and P39 allow.** After a reboot a sole node waits for an operator if nothing runs at one of its `--join` addresses (B2).
  So does a cluster of two if either reboots (B12). The case of B12 now ends there, before the old disks can return.
- **go-redis still reorders some pipelines:** 28 of 23,500 in *mixed 1*, *lines* and *one*, and 20 in *laggards* and *far*. The 20 had each been resent after a timeout (500 ms) or a broken connection.
  The 28 left no record, so an independent review [traced every attempt](bugs/09-pipeline-order.md#what-is-left) on `6112ff9`, with those three seeds and with 90417 and 90418. Of 157,611 pipelines of 16 commands,
  165 were reordered: 158 after a timeout and 7 after a broken connection, which no node can mend. **But part of B9 was still open.** With 1,500 commands and a timeout of 10 s (seed 90419), 3 of 6,172 were reordered
  with every attempt answered. One node had sent the parts of a pipeline to different places. P22 excepts that, but the node could have prevented it.
  It now gives them all one error. Seed 90419 was run again with that mend: none of 13,946 was reordered.
- **The Go client said `ErrOverloaded`** 2,325 times while a sole node's disk hung, and 645 times in *laggards* (1,714 on `8d8a9ea`). Those were counted, and not judged or traced.
- **The run *laggards* failed its auditor by 0.13 s.** One call of the Go client took 5.13 s, of which the first 0.26 came before the fault. No group stopped for over 4.7 s (9.1 on `8d8a9ea`).
  So the 5 s held, with nothing to spare.

## The runs

Each had a fresh seed and six cores of a busy machine. A storm of many steps is one fault to the second auditor, and each step is one to the first.

| Run | What | Commit | Seed | Operations | Faults | Result |
|---|---|---|---|---|---|---|
| mixed | Outside: processes, splits, full and bad disks | `fd74002` | 182099051 | 3,140,216 | 12 | held |
| torture | `tappet torture` | `fd74002` | 831480047 | 1,628,382 | 24 | held |
| laggards | Outside: a long split and then another, round trips of 120 ms, large values | `fd74002` | 310042921 | 256,061 | 1 | one call took 5.13 s; see above |
| dates | Outside: credentials, and two clocks 48 h behind | `fd74002` | 636868087 | 709,766 | 1 | held |
| far | Outside: three of five return, round trips of 250 ms | `fd74002` | 866414763 | 104,911 | 1 | **broken:** B65 |
| unreached | Outside: a node that clients cannot reach | `fd74002` | 633309599 | 279,268 | 1 | **broken:** B58 |
| leases | Outside: `--leases`, with paused leaders and wrong clocks | `0edb873` | 679240419 | 1,897,200 | 8 | held |
| tls | Outside: credentials, and values of up to 1 MiB | `0edb873` | 610550059 | 1,593,063 | 4 | held |
| clocks | Outside: wrong clocks | `0edb873` | 355554605 | 1,696,097 | 6 | **broken:** B64 |
| lines | Outside: far, thin and congested links | `0edb873` | 171388267 | 1,512,959 | 6 | held |
| one | Outside: one node | `0edb873` | 560223039 | 656,095 | 5 | held |
| three | Outside: three nodes | `0edb873` | 713348006 | 816,760 | 5 | held |
| ten | Outside: two cells | `0edb873` | 456575405 | 1,037,947 | 6 | held |
| restore | `-only recovery -faults interrupted` | `0edb873` | 962181873 | 1,640,683 | 10 | held |
| small | `-only damage,memory` | `0edb873` | 650639205 | 185 | 400 | held |
| checker | `-only checker`; counted in bad histories | `87d6b3b` | 771203 | 7,059 | 0 | held |
| plain | `-only plain` | `dfd10f6` | 276656266 | 8,819,644 | 133 | held |
| mixed 1 | Outside: as *mixed*, with power cuts and a replacement | `dfd10f6` | 537139243 | 3,644,131 | 13 | held |
| torture 1 | `tappet torture` | `dfd10f6` | 15526031 | 1,425,524 | 18 | held |

## The cases

Random faults found none of the wrong answers that close reading did. So each case tells one story on a small cluster, most of them under a light load whose record is
checked. **Only a case that fails on `8d8a9ea` shows that a bug is gone,** so only those bear a bug's number. The others bear a promise's. Each repeated request, and each stranger, counts as a fault.

The check of `47a440a` ran them all again, with one other result: B37's power cut.

| Case | On `8d8a9ea` | Before that check | Operations | Faults |
|---|---|---|---|---|
| B1 volumes are mounted under running nodes | fails | held on `fd74002` | 11,471 | 6 |
| B1 init meets volumes that came late | fails | held on `fd74002` | 6,861 | 5 |
| B2 a founder's old disk, which can ask the others | fails | held on `e30e4b8` | 40,480 | 2 |
| B2 a founder's old disk, which the others must call | fails | held on `e30e4b8` | 39,324 | 2 |
| B2 a founder's old disk, which is alone at first | fails | held on `e30e4b8` | 1,774 | 1 |
| B3 init on a wiped founder under another name | fails | held on `fd74002` | 69,875 | 2 |
| B3 init on a wiped founder that is called late | fails | held on `fd74002` | 69,716 | 2 |
| B4 another cluster takes a retired address | fails | held on `fd74002` | 81,808 | 10 |
| B4 status of a dead cluster beside its successor | fails | held on `fd74002` | 2 | 3 |
| B5 the network repeats the Go client's requests | fails | held on `fd74002` | 12,254 | 3,548 |
| B6 a token is reused with a colliding hash | fails | held on `fd74002` | 11,836 | 3 |
| B7 a file is missing while its groups move away | fails | held on `e30e4b8` | 25,140 | 5 |
| B8 each request of a backup is repeated in turn | fails | held on `fd74002` | 140,048 | 6 |
| B8 two backups are given one directory | fails | held on `fd74002` | 20,081 | 1 |
| B9 large reads are followed by a write | fails | held on `e30e4b8` | 800 | 0 |
| B9 a leader is paused under pipelines | fails | held on `e30e4b8` | 55,599 | 10 |
| B11 a copy of a vouch comes after a rollback | fails | held on `fd74002` | 12,874 | 8 |
| B12 two old disks from a group of two | fails | held on `02ba4cb` | 6,299 | 0 |
| B13 the power fails during a start | fails | held on `e30e4b8` | 128 | 2 |
| B15 the directory has another program's store | fails | held on `fd74002` | 1 | 1 |
| B15 tools are pointed at files that they did not make | fails | held on `fd74002` | 3 | 3 |
| B16 a followed file is rewritten | fails | held on `fd74002` | 4 | 4 |
| B17 Jepsen histories that could be misread | fails | held on `fd74002` | 3 | 0 |
| B18 torture's faults outlast its plan | fails | held on `fd74002` | 5 | 5 |
| B19 bench judges one sound Redis | fails | held on `fd74002` | 1 | 0 |
| B19 sound histories that look bad | fails | held on `fd74002` | 2 | 0 |
| B20 counterexamples that could blame the innocent | fails | held on `fd74002` | 2 | 0 |
| B21 another user made the witness directory | fails | held on `fd74002` | 1 | 1 |
| B23 calls are started from Finished | fails | held on `fd74002` | 1,004 | 0 |
| B23 a long session is closed | fails | held on `fd74002` | 1,000,001 | 1 |
| B24 each group gets one large write | fails | held on `fd74002` | 130 | 1 |
| B24 commands have ever fewer arguments | fails | held on `fd74002` | 202 | 1 |
| B25 scans are abandoned | fails | held on `fd74002` | 45,242 | 1 |
| B26 replies are read nearly to their ends | fails | held on `fd74002` | 122 | 1 |
| B33 the Go client in a split, with far links | fails | held on `fd74002` | 13,281 | 1 |
| B33 an election on far links is no overload | fails | held on `fd74002` | 35,996 | 1 |
| B33 the Go client in a split, with slow disks | fails | held on `fd74002` | 11,520 | 6 |
| B34 a follower returns to a busy group | fails | held on `fd74002` | 2 | 2 |
| B35 two laggards are needed on far links | fails | held on `fd74002` | 28,215 | 4 |
| B37 the power fails, with syncs of 200 ms | fails | held on `fd74002` | 6,361 | 5 |
| B37 two die, with syncs of 400 ms | fails | held on `fd74002` | 16,875 | 11 |
| B39 a follower returns over a link with room | fails | **broken** on `e30e4b8` | 1 | 2 |
| B40 a large write on thin links | fails | **broken** on `e30e4b8` | 1,280 | 1 |
| B43 a sole node is started without its store | fails | held on `fd74002` | 415 | 1 |
| B44 every machine runs init | fails | held on `fd74002` | 1,158 | 3 |
| B45 newcomers die before they have a group | fails | held on `fd74002` | 20,740 | 5 |
| B46 a node is wiped while group 0 is down | fails | **broken** on `e30e4b8` | 13,049 | 4 |
| B50 each zone is lost after a replacement | fails | held on `e30e4b8` | 53,146 | 3 |
| B53 inputs that outlast the limit of time | fails | held on `fd74002` | 2 | 0 |
| B55 a client reads slowly | fails | held on `fd74002` | 20,000 | 0 |
| B60 a copy of a removal comes after the name is reused | fails | held on `fd74002` | 40,474 | 14 |
| P7 two die, with round trips of 400 ms | holds | held on `fd74002` | 40,556 | 6 |
| P39 a sole node reboots, and its seeds are gone | holds | **broken:** the cost of B2 | 1 | 1 |
| P9 a million operations on one key | holds | held on `fd74002` | 2,000,000 | 0 |
| P32 two go deaf on far links | holds | held on `fd74002` | 41,770 | 6 |
| P35 a far node rests before it leads again | holds | held on `fd74002` | 137,256 | 1 |
| P36 all links are far | holds | held on `fd74002` | 16,593 | 1 |
| P37 a node returns from a split | holds | held on `fd74002` | 28,226 | 1 |
| P57 two nodes fall silent during backups | holds | held on `fd74002` | 57,561 | 6 |
| P58 copies of a restore come after sales | holds | held on `fd74002` | 20,080 | 20 |
| P60 one large group is rewritten | holds | held on `fd74002` | 20,822 | 0 |
| P63 strangers flood every port | holds | held on `fd74002` | 464 | 23,870 |
| P64 every port is guarded | holds | held on `fd74002` | 15 | 0 |
| P65 users and the authority change | holds | held on `fd74002` | 5,632 | 3 |
| P68 following agrees with a file | holds | held on `fd74002` | 1,000 | 0 |
| P72 each zone is lost in turn | holds | held on `fd74002` | 25,157 | 3 |
| P73 an upgrade |  | held on `fd74002` | 48,622 | 6 |
| P74 a directory and its copy run at once | holds | held on `fd74002` | 7,122 | 1 |
| P75 nobody reads standard error | holds | held on `fd74002` | 13,109 | 4 |
| P79 dev resumes, and demo passes | holds | held on `fd74002` | 3 | 0 |

B14 was tried by hand on `25d1431`: under gVisor, 200 writes made 423 flushes, and 38 on `8d8a9ea`. No case shows B10, B22, B27 to B32, B36, B38, B41, B42, B47, B48,
B51, B52, B54, B56, B57, B59 or B61 to B63. Those have only the project's own tests.

Four cases failed at first by their own fault. Bare clients went on calling a retired address (B4). A renamed node was expected to join unasked (B3). Nodes whose syncs take 400 ms were
expected to be ready, though a voter that is a second behind is rightly not (B37). And a sole node had `--join` addresses at which nothing ran (B13).
An independent review found that the last was no fault of the case: it breaks P39, and is now a case of its own, which fails.
