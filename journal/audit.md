# Auditing from outside

[audit-after-the-fixes.md](audit-after-the-fixes.md) says what the audit checks now. This is what it found on the way, and where it was itself wrong.
[audit-first-fixes.md](audit-first-fixes.md) has the runs that followed `8d8a9ea`.

The store's own tests share their authors' blind spots. So the harness was written from the requirements and the documents alone, with its own
clients, recorder and faults, and judges each record twice: by `tappet check`, and by Porcupine with a model of its own.

## It passed twelve times on a store that could lose a write

An independent review then found that one rolled-back disk, beside a wipe or a move, lost an acknowledged write ([suspects.md](suspects.md)). The
audit had both faults, even together, but always at one moment. The bug needed them in turn: the wiped node had first to be heard from.
Nor did the audit book as the README taught, so it missed [the seat sold twice](booking.md), which no checker of histories can see.

So each new scenario was tried against a build that it ought to catch (`-binary`). That was worth doing, as the first drafts caught nothing:

| Scenario | Draft | On `fde404a` |
|---|---|---|
| A rollback to before a move, and a wipe | wiped while all are down | valid |
| | wiped first, and given 2 s to rejoin | valid |
| | the same, behind slow links, so that it is heard but copies little | **invalid, in both clusters** |
| A former directory returns | alone, or beside a wipe | valid |
| | beside a rollback and a reboot | **invalid, in both clusters** |

Vouching for a node with a damaged frame lost a write on `c07a06f`, as a review had just found, and has not since `19a7b3b`. With extensions sent
as a bare `PEXPIRE`, the audit of sales counted 182 breaches in 2,019 bookings, and `tappet check` rightly called the same record valid.

While these were written, at a load average over 100, nodes took up to 13 s to find each other after a restart, and two scenarios missed their deadlines. The proxies
read all of `/proc/net/tcp`, then 21,000 rows, for each new link. They now ask for one socket, and both scenarios passed at the same load. Three more false alarms were
the harness's too: it took a rolled-back node's old map for the end of a removal, asked only three of five serving nodes for writes,
and vouched once for nodes that were still reading their disks.

## The twelve runs

Each was the whole audit with seed 1, and the same faults, load and limits. The fifth added the growing cluster, and the eighth
starved nodes and clients that know only the small side of a split.

| Commit | Operations | Slowest return to service | Result |
|---|---|---|---|
| `aa75bfb` | 11,829,200 | **5.46 s**, at a load average of 65 to 78 | **the 5 s promise was missed once**; all else held |
| `8aa2b84`, after the change to dialling | 10,963,009 | 3.15 s | all held |
| `f3b2526` | 10,649,184 | 2.64 s | all held |
| `2f5ed98` | 10,579,395 | 2.67 s | all held |
| `1e818af`, after the changes to starting, elections and gossip | 13,953,736 | 2.65 s | all held |
| `a9f5b67`, whose servers are the same: only the Go client and tests changed | 13,833,218 | 3.17 s | all held |
| `9028477`, the same servers again | 13,789,624 | 3.17 s | all held |
| `be004c7` | 20,221,100 | **none within 20 s** | **all three clusters lost their links at once**; every history was valid |
| `be004c7`, with no limit on the harness's memory | 20,996,499 | 3.25 s | all held |
| `edc424f` | 19,737,966 | 2.81 s | all held |
| `f0ce61f` | 20,064,814 | 3.72 s | all held |
| `3aa1efe` | 20,067,276 | 3.25 s | all held |

The growing cluster had one trial by itself before the fifth run, on the same store. All held, but one split struck nodes that seemed to
lead nothing, so each of its faults now waits until every node leads. A run on `88f1168` was stopped after 20 s, for a newer store.

## What those runs found

| Finding | State |
|---|---|
| A healthy node can lead nothing for over a minute, which broke a promise of [torture](../docs/torture.md#an-hour-at-the-peak). Catching up on busy cores counts as being short of CPU. The node then takes no groups for 30 s, and for twice as long after each relapse, up to 8 minutes | fixed by `88f1168`: only a node that gave a group away rests, and always for 30 s. The seed that failed has passed twice since. No answer was wrong, and every group was served |
| A cut-off node names the voters beyond its reach in turn, by the clock. A client that always goes back to it after a timeout can fall in step, and be sent to the same silent node for ever. In the simulator, with one node cut off and one paused, timeouts of 0.7 s and 1.5 s did so in one phase of four; 0.3, 0.5 and 1 s never did | `872ccfb` named them by request, which still left 2 of 400 simulated clients unserved for 30 s when another client was asking too. Fixed by `f0ce61f`, which shuffles the turns: all 400 were served within 5 s. Chance can still name a silent node several times running. It was not seen with a real client |
| Since `872ccfb` named another voter for each command, go-redis resent a pipeline in parts, which **took effect out of order, with no error**: 89 of 89 pipelines of eight increments to a cut-off node, against none before. The harness and torture both missed it, as they test order on one connection | fixed by `f0ce61f`: none of 89, by hand. A pipeline that is redirected at two different moments can still be split, and [guarantees.md](../docs/guarantees.md#a-pipeline-keeps-its-order) now says so |
| A majority took 5.46 s to serve, when two nodes that had been cut off were joined by a third that had just restarted (`-faults 'changes sides'`) | `95b2aaf` changed how nodes dial each other ([bugs.md](bugs.md)), and it has not recurred. The cause was inferred from logs, not reproduced, and the overloaded machine may have had a part |
| `tappet check` passed bad Jepsen histories: it dropped clients that were not numbers, and took `"1"` for `1` | fixed; now cases of the audit |
| It also passed an old-style Jepsen log that had JSON lines appended, and an `:ok` that differed from its `:invoke` | fixed; now cases of the audit |
| It passed an old-style log that was cut inside its last value, which looks like a missing newline | fixed by `5dacb2d`, which refuses such a log; now a case of the audit |
| One token, used on keys of different groups, ran once in each, though the documents promised an error | [guarantees.md](../docs/guarantees.md) now says so |
| At the memory limit, the repeat of an applied write got `OOM`, not its first reply | fixed; now a case of the audit |
| After a restore, new tokens got `UNCERTAIN` until the time of the backup's newest token, which may be 30 s ahead | safe; [the manual](../docs/backups.md) now says so |
| With no fault, a node that a group has just left can hold a request for about 1 s before it says `MOVED`. It seems to wait until it learns that it was removed | fixed by `d840864`, with `TestANodeThatAGroupHasLeftRedirectsPromptly`. The slowest write while growing took 0.09 s and 0.79 s in the two runs since, and had taken 1.0 s |
| A Go client whose `Addrs` are all on the small side of a split could lose sight of the majority: if every node in use was in doubt when the minority answered, they were all forgotten. With scripted nodes, a write was still going to the minority at its 6 s timeout | fixed by `9028477`, but only for a minute. It was then [fixed in the server](routes.md), and that minute removed |
| The 5 s promise has gained two limits in [guarantees.md](../docs/guarantees.md): the time to read a disk, and round trips over 200 ms | both agree with [the journal's figures](recovery.md). The requirement is about splits, so the first matters only if a majority needs a node that is starting. The second does narrow it, and has no figure for `--leases` |
| Each distrusted disk leaves a `store.set-aside-*` directory, which no document mentioned | [the manual](../docs/recovery.md) now says so |

The harness had three faults of its own. It first held counterexamples to a stricter meaning than [checker.md](../docs/checker.md) gives
them. It once built a read from keys of two sets, which Porcupine's model then took for one. And in the first two runs it
counted a counterexample as confirmed when Porcupine had only run out of time.

## The eighth run

Four minutes in, the nodes of all three clusters lost their links within the same second, though one cluster had no fault in force, and did not
recover in 40 s. Their links pass through proxies in the harness, whose own timers went from 0.6 ms late to as much as 40. It was held to 8 GiB, and the new
scenarios had made the record longer: the next run measured 8.4 to 9.6 GiB in use. So the limit was removed, and nothing else changed.
With the limit put back (`GOMEMLIMIT=8GiB`), the store of `27c2f22`, from before these changes, lost its links in the same way.
It also failed the new scenarios of the small side, as it should.

The model that made the next audit agreed that the harness was at fault. In that run's logs, the three clusters lost their links within 0.3 s of each other. With 7.5 GiB
of ballast in the harness and a limit of 7 GiB, every node of one cluster lost its majority 40 to 61 times in 45 s, though only one was being starved. A limit of 8 GiB,
in other scenarios, cost 44% of the load. Removing the limit changed no fault, load or deadline, so the audit is as strict.

## Tried once, by hand

None of these found a fault, and they are not in the harness. The first ran on `1e818af`, and the rest on earlier commits.

- Five nodes carried the peak (`tappet bench --duration 40s ADDRESS`), and ten more were started with `--join`. No request failed, the
  slowest took 31 ms, the worst second's write p99 was 15.7 ms, and the history of 10.3 million operations was valid.
- With `strace` delaying each sync by 200 ms on three of five nodes, every write took over 200 ms; on two, under 20 ms.
  With syncs failing on three, those processes ended, and nothing was acknowledged.
- 5,000 random commands got the same replies as from `redis-server`, comparing errors by their code.
- 63 attempts at a stale leased read in idle groups, by restarting a voter or delaying messages while leaders were being moved.
- `init` on wiped nodes, another node's disk, three of five after a reboot, `node vouch`, and `SCAN` and `DBSIZE` in a minority.

## The run that failed, and its repeat

On `0e5f9f7` there was no wrong answer in 37,086,953 operations, but the store broke two promises. A majority took 5.85 s to serve after every link had slowed
at once ([health.md](health.md)). And when a replaced node woke, its successor exited: it had called itself ready before the map had its address, which
our own test hid by waiting for the map. The same harness and seed passed on `ab4bf0c`.
