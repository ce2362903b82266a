# A review of the tests that changed, and of the fixes for wrong answers

A test that is replaced must be as strict, and someone who did not write the change must check it. This review was made by a model that wrote none of the changes.
It covers `cd4e996` to `55a66d8d`. It compared the names of all tests, marks and skips, and read the differences in the judges, the planted bugs, the models and most packages.
It did not read the rewritten model and write tests of `core/command`, the tests of `core/kv` and `node/loop`, the harness of the simulator's clients, or the comparison with Redis.

## Where strictness had been lost

| Test | What was wrong | What was done |
|---|---|---|
| `TestTheSlowestClustersServeWithin5sOfAPowerCut`, with leases | Its mark excused all eight seeds, and the first miss hid the seeds after it. All eight pass again | The mark moved to a test of seed 144. Two of seeds 9 to 399 fail, at 5.12 and 5.17 s. The guarantee now names the exception |
| The scans in `e2e/memory` of keys that share a hash | They forge XXH64, but slots use a seeded SipHash. So they test only large keys, and no test reached the refusal of a crowded cursor | A test in `front` reaches that refusal and its bound. Another shows that two real clusters order the same keys differently |
| `TestANodeAtANewAddressIsNotTakenForACopy` | It was unchanged, but passed only because dev clusters take no notice of copies | It also runs on an operator's cluster, with files that move as a volume would. The other tests of `e2e/disks` and `e2e/names` passed on a build without that exemption |
| The simulator's audit of order | Once a script has run, it takes the order between connections from the leader. That is right, but nothing showed that it still catches a fault within one | A planted bug now reorders a connection, and the audit catches it |
| `lab/mutate` | Its mutants no longer compiled | It leaves the lengths of arrays alone. Of 165 mutants of homes, witnesses and salvage, 45 survived, and with new tests 15 do |

Those 15 are mostly errors of the system that are passed on, or checks that repeat another. One drops `CommitAll`, and `e2e/salvage` kills it. `harmless.txt` still lists 33 mutants that are gone.

That audit could also raise a false alarm, as it did on seed 815 of 1,000. It sorted the writes by when they ran, which put one that still waited ahead of its predecessor,
and next time took that for the order of arrival. Each write now has its number. The 1,000 seeds pass, and the planted bug is still caught.

## What is as strict as before

- **The deleted tests of founders, lineages, sole voters and strays, and their planted bugs.** They need a single node that grows, or a group of two. Both are refused, and the refusals have tests.
  One case can still arise: a founder's old directory that an *earlier* release left on another machine. By reading, it now serves at once, where it used to listen for 2 s, and ends when it meets its cluster. The upgrade's step to delete old copies is what prevents that.
- **The tests of second clusters (B3, B4) and `TestClusterIsFoundedOnce`.** They no longer require that `init` is refused, but that no client of the first cluster is served by the second, and that the data is intact.
- **B8, B96, B107 and B132** keep their cases and have lost their marks. B2's tests now cover clusters of any size. The judge has lost its excuse for B69, and so is stricter.
  The checker now refuses one file that it used to call valid, with an operation that was called before a watermark above it.
- **Tests that were given legal sizes** keep the condition that they were about, such as a quorum with no node to spare.
- **`TestAnInterruptedReplicaThatIsMisledDropsNothing`** forces its way past the new guard, so it still tests the old one.
- **`TestANodeOfAnotherBuildIsGivenNoPlace`** calls the function that the check moved to, which runs before the old one on every connection.
- **`TestClientThatDoesNotReadIsToldSo`** sends more, by just what the server now reads ahead, and also checks every later reply.
- **`TestWithNoLeaderItSaysWhatItKnowsInTime`** is new, and requires the exact outcome of each command.
- **The tests of tokens with one XXH64** now test only an ordinary reuse of a token. Fingerprints are SHA-256 alone, so there is nothing left to forge.
- **The models** skip on a small machine only with Go's default timeout, and never in CI.

## What is weaker on purpose

- **`TestAShareOfTorture`** plays every episode, but no cluster has all of them behind it. `-clusters 1` is the old test, and must be run before a release.
- **B9's test** now expects the resend that it used to mark as a bug. The promise is tested through the proxy. At a cluster address the fault remains, and the guide says so.
- **B58's tests** cover the Go client and the proxy. A stock cluster client that cannot reach a leader used to have that leader give way, and now waits while an alert is raised.

## Later changes

Another model, which had written none of them, read these.

- **`checkShape` in `placement`** must now allow short cells, and groups that cross cells, after a loss. But it excused them whenever the code under test had pinned the groups, and it no longer noticed a dead member.
  It now also requires that a node has been lost, and that no member is dead. It is still weaker on purpose after a removal, where the tests of how much is copied and of a refilled cell take over.
- **The order of arrival in the simulator's audit** is as strict. The check that no write passes one of its own connection had read a list that an earlier call had already sorted by another order.
- **`TestAPlaceIsOnTheStoresOwnVolume`** replaces `TestAMountPointHasNoPlace`, whose rule was changed for B160. It guards against the same harm, a copy on another volume that counts. It is a little narrower, as it calls `lastingParent` and not `HomeOf`.
- **The handoff's tests** are as strict. The planted "part of any copy" now breaks only the staging of a part, and the simulator delivers an old part at the worst moment. The test of outrun copies follows the new rule of two tries exactly.
  The model's backup now checks the file that a restore would choose. Torture expects a leader for each group that a split has added. The simulator's clients follow a hint from the group that answered, which changes their routes and no check.

## Trials on real processes

One trial sold a seat twice, which is [B160](bugs/160-a-directory-from-the-image.md). These found nothing:

- Eight upgrades from `cd4e996`: single, grown, shrunk, of two nodes, with two of five dead, and with the witness on a disk. Each kept every key, or was refused as the changelog says, and each was then salvaged and restored.
- Thirty moves of one node under load, then a power cut; volumes attached at another path; and a `store` put back into a mount point.
- A backup and a salvage under transactions on all four kinds of collection.
- A second cluster at the same addresses, against the proxy, the plain and cluster addresses, and five commands.
- Restarts of all nodes while the name server was silent or denied their names, and a name that moved to a new address.
- 1,100 checks of the files of several recorders, with skewed clocks, stale reads and recorders that died.

## A second review, up to `0040e608`

Another model, which wrote none of these changes, read the differences from `fb299617` on, with most changes to tests that were new in that stretch.
From `55a66d8d` on it also read those in the simulator's audits, in the tests of front's own thread, and in how the load is recorded.
It did not read the benchmarks, or the lean driver. No check for lost data or a wrong answer that the last release had is weaker, now that the first row below is mended.

### Where strictness was lost

| Test | What was lost | What was done |
|---|---|---|
| The simulator's audit of effects | To allow for handoffs, every run ignored the effect that spends a stretch of tokens | Only runs with handoffs now do |
| `TestStreamsAndTheirReadersKeepToTheBoundOnMemory` | After it had failed, its readers were made to resend on `TRYAGAIN` and `CLUSTERDOWN`, with no limit. It still checks memory, but not that a woken reader is answered | Open. The manual says that such readers must ask again, but no marked test holds the fault |
| `TestNobodyIsLeftWaitingAtALostLeader`, cut off | It had to wait for the cut to begin, but waits until the leader has noticed it. So it no longer writes while the old leader is unaware, and its 8 s start later | Open. `TestEveryItemIsTakenOnceThroughFaults` writes throughout, but sets no such limit on a wait |
| `TestLittleMoreIsCopiedThanWasLost` and `TestFaultsWhileNodesAreReplaced` | One commit changed the planner, took 40 other seeds for the first test's 120, and halved the second's 50 | The old 120 and 50 were run once, and pass. The tests keep the smaller numbers |
| `TestRepliesOfScriptsWithNoKeysKeepToTheMemoryBound` | It was deleted because it was slow and had found nothing | Open |

The second and third were changed before they were first committed, so their earlier forms are known only from their author's report.

### New allowances, which leave new features less well checked

- **The simulator never runs groups side by side.** It has a `Parallel`, but leaves `ParallelRequestsMin` at 0. Only the engine's tests, and real nodes with full turns, reach that code.
- **A blocking pop** may take its timeout and two deadlines, and the audit of health allows it twice the usual lag. A null that came 3 s late would pass. Other requests keep their bounds, even behind a pop.
- **Order between connections** is taken from the leader once a run has sent a blocking pop, as after a script. Order within one is still audited.
- **Effects on the three roaming slots** are not worked out afresh. The history, the digests, `auditOwner` and the planted bugs cover them, and no group's own tag lies in those slots.
- **The comparison with Valkey** forgives 10 s in the times of `XINFO` and `XPENDING`, and in effect any count of radix tree nodes. It would miss an idle or seen time that was not renewed.
  It still catches a wrong -1, and an `IDLE` or `TIME` that was ignored. Other commands have no new allowance.

### What is as strict

- **`e2e.LeaderOf`** only finds a node, and still fails if none serves the key.
- **BullMQ's cluster client gets all addresses,** as the examples advise. The proxy, which had the same trouble with one address, was mended.
- **The audit of order goes by connection,** and not by session. They are one to one, except for echoes, which are single requests.
- **The tests of the new table** bound a page's spare room more tightly, and have more cases. That of `Due` now requires the new 5 s for retry records exactly, and that of the heap its new headroom.
- **The engine's test of costly requests** now bounds all tasks together. Front's test of `Pending` went with that method.
- **The load** records and audits everything, unless `--sample` is given or rates are only being compared. The result of a sampled run says so.
- **The model of handoffs** has the same invariants, and checks the file that a restore would choose. Torture still requires an exact number of leaders, and the test of outrun copies an exact number of tries.
- **Placement's `checkShape`** allows small cells and borrowed members only after a node is lost, as the design now does.
- **The two replaced checks in `audit/`** require exact outcomes, and that of transactions has more cases.

The reviewing model changed one test itself, and so cannot vouch for it. `WAIT` now answers 1 on five nodes, since a node that had missed two removals could overstate.
Its test requires that, and 0 on a single node. The test of `MembersMin` went with that function.

## What followed

The placement test has its first 120 seeds again beside the later 40, the simulation of repairs has its 50 runs again, and the memory test of scripts with no keys is back.
In `e2e/queues`, the leader that is cut off is again written to before it has noticed: the test waits only until the cut is in force, and passed 10 times in a row.
The test of memory still lets its readers ask again, but a marked test now holds that fault, as [B260](bugs/260-a-large-entry-wakes-a-crowd.md).

The comparison of Lua with Valkey failed on `XINFO GROUPS`, since a Lua table keeps its pairs in no order. Sorting a script's maps did not help, since RESP2 shows them as arrays. Scripts now send `XREAD` and `XREADGROUP` only in RESP2.
It already sent directly those commands whose replies hold times, and `XINFO` and `XPENDING` have joined that list. The same seed then showed a real difference, in the error for an unknown subcommand, which was fixed in the store.

## The changes since `e235098a`

A model that wrote none of them read every difference in the existing tests, the simulator and torture, and in the helpers that they share.
**No check of lost data or of a wrong answer was eased.** Four checks of time or room are weaker than they were, or than they look.

| Change | Verdict |
|---|---|
| The mark of B227 is gone, and the forwarder's 1.8 s count again from each reply in a pipeline that had to be split | **The test is as strict, but the promise is weaker.** The test is unchanged, and passes partly because the limit was moved. A command behind such scripts, on their slot, can now wait 1.8 s for each part ahead of it. That is bounded, it delays no other client, and no promise of safety rests on the 1.8 s, since an uncertain write could always take effect later. The manual says so truthfully. No test shows that the renewal ends when the client leaves |
| The simulator's brief holds pause while the cluster settles | **Weaker than its first form, in time only.** The load was changed after seeds 115 and 47 had failed, which the house rules forbid. It is a new load, so no older run lost anything, and it goes on through every fault. With the pause taken out, 519 of seeds 1 to 520 pass. Seed 385 fails as 47 did, and passes once a machine need not be seen with an idle disk. So the fault was the simulator's, and that condition is what should have been changed. What is now untested is that a handoff ends within a minute while its slots change about as fast as they can be copied |
| `TestNoWriteIsRefusedWhileAnotherCellHasRoom` waits until no copy is under way | **Weaker than its first form.** It is new, and failed once in ten. The planner was mended, but the writer was also made to wait. It now shows only that a cluster which is given time finds room. The manual says that a faster load can get `OOM` |
| Torture runs with `split-groups off`, in every fault and not only `dead-node`. The simulator's random runs fix their groups too | **As strict as before, but no longer the default settings.** Their probes need slots that stay put. So neither meets a split that the cluster began by itself. The audit's case P110 does |
| The marks of B120, B128, B149, B205, B225 and B226 are gone | Stricter. Their tests are otherwise unchanged |
| The mark of B181 is gone, with its seed | Stricter. The seed no longer plays the same run, and a scenario has its name |
| B40 | Stricter. One of its four marks is gone, and the others are unchanged. With the marks ignored, the test at 500 ms takes 5.4 s and the six at 300 ms pass, which is within the narrower line among the known issues |
| B260's mark | Sound. It is on a new test, for a fault that had none, and excuses only `TRYAGAIN` and `CLUSTERDOWN` |
| `TestRoles` lets `RESET` through before a login | As strict. Redis does too, and `TestReset` requires `NOAUTH` after it |
| The test of earlier releases | Stricter. It keeps every check, and adds the numbered databases |
| `TestNobodyIsLeftWaitingAtALostLeader`, `TestWatchersInARush`, the routes that grow, the runaway scripts and the model of handoffs | Stricter, by an earlier start, more seeds, more cases or another rule |
| Two planted bugs accept one more complaint each | As strict. Both complaints are of a wrong answer |
| The tests of signals and of the status page tell a node that its disk is empty | As strict. They had depended on how full the machine's disk was |
| The heap's room, `CLIENT TRACKING`, repairs that lack room, dividing without room, `FitTo`, and the steps of a handoff | As strict. Their inputs or exact expectations follow a changed design. The heap's test has a quarter of the rate for four times the seconds, and the same bounds. That of `FitTo` has three more cases |
| The partial backup must say "Wrote", and not "Saved" | Stricter |
| The simulator copies each entry that it remembers | Stricter, and needed. With the log's memory reused, it would have compared an entry with itself |
