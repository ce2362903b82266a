# Leads

What was seen once, and what became of it.

- **A request's 2 s were often 2.05 s.** That is [B70](bugs/70-an-answer-after-2-s.md). The 2.83 s at the peak were not seen again. They were timed at the client, and the 2 s begin only when a request reaches its group.
- **`tappet status` was green 4 s into a gap, on slow disks.** Not reproduced as a false signal. In three failovers with syncs of 300 ms, every group acknowledged a write 0.67 to 0.70 s after `status` had turned green, which is the write's own syncs.
  The second auditor allows 0.5 s for that, so on slow disks it would blame a true signal. When slow disks came to hang, `status` was red within its 2 s. Both are now cases of the audit (P54).
- **`/readyz` was green some 6.5 s into a gap, in a storm during a replacement** (seeds 991733 and 1887925743). No bug: it speaks only for a node's own groups, and the second auditor holds each node to all groups below ten nodes.
  In the second run the green node was the newcomer, and the slot was group 11's. Groups were moving in order, two at a time. By the logs, 9 and 10 were then on their way, and 11 arrived over 5 s later. The first run was not traced.
  In 28 runs on real processes, three of five nodes were killed or paused before, during or after the moves onto a newcomer, under a new name or an old one. One that the map gave any group said 503 within 0.5 s, and went on saying so, also across a restart.
  One under a new name that has no group yet is ready, even if the whole cluster has stopped. No procedure rests on that: a successor under the old name has all its groups at once, `node remove` asks the leaders, and a rolling restart asks `/ok-to-stop`.
- **With two nodes starved of CPU and two others killed, the three served after 5.2 s** (`f1ed660`, `-only tls`, seed 266174359). Not traced. Three other cases were sharing its six cores, one of them writing gigabytes,
  and 2 s earlier all five nodes had reported a stopped disk within 20 ms of each other. With leases the same fault had taken 1.2 s.
- **Over 16,000 connections that wait with a large command were never tried.** That is [B72](bugs/72-a-crowd-waits-for-the-window.md).
- **Greedy connections starve others of the same address and user.** Not reproduced as starving. One node on four busy cores met 500 connections of each of nine attacks for 9 s, and polite closes for 45 s as well, all from the bystanders' own address.
  An open connection wrote up to 20 times a second, and a new one came 5 times a second. None failed; the medians were 3 to 77 ms, and the worst wait 1.1 s. The node closed deserters for their buffers, and no newcomer was locked out.
  A connection that needs more than an even part does fall behind, as documented. It is then itself one that wants more than its share, and [nothing but a name](sharing.md#a-client-is-a-user-at-an-address) tells it from the rest.
- **While one group is lost on three nodes, they release no log.** That is [B73](bugs/73-a-lost-group-fills-disks.md).
- **A lost frame of the founding, or of just after a reboot, costs a node every group.** True, and no broken promise: damage costs the groups that wrote in the frame, and there all did, as most do in any busy frame.
  `TestTwoNodesLoseAFrameOfEveryGroup` damages each on two nodes of five. Every group serves meanwhile, and both nodes vote again within 5 s, with no operator. It takes a third damaged disk to stop a group,
  and a power cut does not do it: that tears only a last frame, on which nothing rests. To give each group a frame of its own would add a sync for each to every start.
- **With syncs of 300 ms, the five nodes were not all ready at once in 40 s.** That is [B78](bugs/78-slow-voters-not-counted-on.md).
- **200 clients that add 1 to 4 to one key, with 5% timeouts, were inconclusive after two minutes.** That is [B79](bugs/79-a-count-that-rises.md).
- **In one run of polite closes, over 1% of a bystander's reads failed** ([sharing.md](sharing.md#figures)). Not reproduced. That run kept no errors, so the benchmark was made to print them, and run 16 times on three busy cores
  (`Crowds/desertions/66`). None of its 32,000 reads failed, and the p99 was 28 to 355 ms. In five runs there were 2 to 12 elections, as that page says a busy node may cause, and even those failed no read.
- **Four runs of `FarAway` at once had 1 to 3% fail** ([overload.md](overload.md#on-real-processes)). No bug was found: failures came only with too little CPU. At 1 s away, none of 2M requests failed with three cores
  for the five nodes and the generator, nor with one core, where the median was 1.35 s. With two runs on one core, two thirds failed, none with an unknown outcome. The generator was then 5.6 s behind,
  and the first failure was a request that it had not sent in time. The earlier runs kept no errors, so whether theirs were refusals is not known; [B48](bugs/48-client-refuses-a-light-load.md) has since mended false ones on a network that slows.
- **A run on many machines had a request of 1 s** ([scale.md](scale.md)), and five machines had stalls of 0.2 to 1 s. Still not traced, as the machines are gone, but no promise is broken: a request has 2 s.
  On one machine, at 10,000 requests a second for 20 s, the slowest took 37 ms; with 1% of packets lost, 182 ms. So a little loss alone does not explain it. Those runs were on shared hosts, and links were not yet [bounded](bugs/39-queues-feed-themselves.md).
- **`TestASnapshotOutlastsTheJamThatItMakes` passed with its bug put back.** No bug of the store's. The bug had two halves, and only one was put back: a leader no longer resigns for the jam, so no snapshot comes in a finished term.
  Both are now planted together, and the test catches them. It passes on seed 22 too.
- **`TestAnEvenlyOverloadedClusterChangesNoLeaders` failed on seed 17.** It passes there since [B39](bugs/39-queues-feed-themselves.md), and CI plays that seed and four others. Seeds 1 to 16 showed false baselines on very thin links, which are mended there.
- **Seeds 179916727091 and 5002426 missed the 5 s.** Both pass now, the second with the deeper buffers too. Neither was traced, and a seed draws another run after each change to the core, so that shows little.
- **The code kept only 256 records of generations, and the model all.** That is [B77](bugs/77-forgotten-generations.md), and could lose a write.
- **Four large sizes of the model had never finished.** All four now have, with no violation: 19M to 214M states ([spec/](../spec/README.md#how-far-it-was-explored)). The largest would have needed over 30 GB, so the checker can now keep a hash of each state in its place.
  On two small sizes that gives the very same counts as Rumur's own search, and it finds the violations of the three switches that were tried.
- **`TestBadInputHarmsNobodyElse` got `MOVED` for its 8 MiB `MSET`, once, on a busy machine.** No bug of the store's. With six busy processes to a core, a leader that reads such a command is replaced by an election before it has run it:
  in 31 of 60 runs, and in 24 of 60 at `f1ed660`, before links were bounded. One leader must still come through all of the test's input. It may begin again only if the kernel shows that the nodes waited 250 ms for a CPU.
  An independent review found that this was less strict. It planted input that stalls a leader once in each process, with busy goroutines: the old test failed, and the new one passed, as the nodes starved each other and each was tried again.
  Even a leader that only slept came to 230 to 550 ms on three cores. So each try now has a new cluster, ten at most, and that plant fails them all. The first write is among one leader's steps again.
  On a busy machine, a bug that deposes a leader only now and then can still pass.
  The test can still fail for want of CPU: 11 of 24 runs did, at the lowest priority beside twelve busy processes on two cores. Three used up their ten tries, and eight got `UNCERTAIN`, which earns no new try.
  The nodes had waited 1.5 s or more for a CPU in each of those tries. On two cores beside another package, and in 18 runs on what a busy machine had to spare, the first try passed.
- **A received snapshot was saved before its lineage was checked.** That is [B84](bugs/84-a-snapshot-of-another-history.md).
- **An old founder that served while unreached may make as many maps as its copy did.** It no longer serves, unless an operator is wrong ([B2](bugs/02-old-founder.md#one-rule-a-single-node-waits-too)).
- **A cluster that had shrunk to one node might refuse to start over an old hollow.** It did: [B85](bugs/85-an-old-gap-stops-a-single-node.md).
- **`tappet node vouch` might say that a node trusts its disk while it waits.** It did: [B86](bugs/86-what-a-vouch-says.md).
- **A node that dies after old cells have begun to be mixed could cost a group its spread.** That is [B87](bugs/87-a-move-that-could-wait.md).
- **An interrupted `tappet dev` would not resume.** That is [B102](bugs/102-an-interrupted-dev.md).
- **`node remove` was refused three times just after a reboot, as it "would cost group 0 its majority".** No bug. Each would have left two of three nodes, one of which had started some 0.1 s before.
  The refusal says that one of those two was not yet seen to be up, so it was right by what was known, and it changes nothing. With the model's build it came again in one of four reboots, and ended 0.11 s after the start.
  A node now tries a refused removal again for 3 s, and in the same four there was none.
- **A single node exited at every start after its newest log file had been put back.** That is [B103](bugs/103-a-frame-put-back.md).
- **`found` did not check that the reservation still stands.** That is [B105](bugs/105-a-paused-init.md).
- **After a power cut on slow disks, one node left requests unanswered for over 4 s.** That is [B119](bugs/119-a-rush-at-a-starved-node.md).
- **Keys of 8 MiB raised others' median wait from 11 ms to between 21 and 25.** Unfair, but no broken promise, as the others were served. By reading, such a key is hashed to find its lane before it is refused,
  and a refused command is charged 400 µs at most. It was not run again, and is not mended.
- **A replica that is replaced might rest on a file that a pending discard then removes.** It could, if an operator had made the group's history shorter: [B112](bugs/112-a-pending-discard.md). A stuck first copy has no part in it.
  That such a copy holds up its group's checkpoints is no bug, by reading. The snapshot is all in memory by then, so only the node's own disk can hold it up, as it can any checkpoint. The log is kept meanwhile.
- **After `node remove`, `tappet dev` does not resume.** It starts every node that it made, and ends with the removed one's error, which says to delete that node's directory. With that done it resumed with its data, and the node joined anew. Left so.
- **`tappet status` said that a node waits "for 2 of the group's 1 nodes".** By reading, that is a node that rebooted before it had become a voter of a group of one. The count is wrong, but the advice, to start the others, is right. Left so.
- **A running node does not notice a snapshot that is deleted.** True: like any damage to a file that is not being read, it shows at the next start. An idle group's was deleted on three nodes of five, and a restart of all at once stopped that group.
  On two, or on all five with a rolling restart, it recovered. Nothing reads a disk in the background to check it.
- **To free 30 MB on five full disks was not enough** beside 200 large writers. Up to 64 MiB that have waited go out as one frame, and the log takes the room first. With more freed they served within 1 s. The manual now says how much.
- **A node that runs out of files can exit, and blame a sync,** if it cannot open its directory to sync the log's. That is on purpose (`wal.TestNoShortageExcusesTheLogsSync`), and a restart mends it.
- **A moving slot was twice unserved for over 5 s in the simulator.** That led to [B1580](bugs/1580-a-giver-without-gossip.md) and [B1581](bugs/1581-a-taker-without-gossip.md).
- **Sidekiq lost 2 of 290 jobs in pauses of 13 and 45 s.** That was [B1614](bugs/1614-a-pop-commits-after-its-client-left.md). Sidekiq leaves a pop at its own timeout, and that pop has taken a job or then takes one. With two or three nodes of three paused, it lost 7 of 704 and 6 of 709 jobs, and logged only timeouts. A Valkey that was paused in the same way lost 19 of 725.

## Still to be tried

None has a test yet.

- **Linux 7.3 refused the filter that ignores a flooding address, to a node that was not root,** which is how the service file and the image run it. The node says nothing, and its ration still holds.
  A light flood delayed no other address by a second. A heavy one was not tried, and nor was `CAP_NET_ADMIN`.
- **A crash between a replica's drop record and its discard** leaves the snapshot on disk until that group returns, by reading.
- **While only `member.tmp` could not be written,** `node remove` waited, for 55 s until the fault ended. A real quota was not tried.
- **57 mutants of the witness and the directory's identity, and 31 of `kv/tree`,** survive the quick tests ([mutants.md](mutants.md#the-log-and-the-disk-again)). Those of the checkpoints were not tried again. `mutate` has not been run in full since `8d8a9ea`.
- **Seeds 2594 and 9474 missed the 5 s** at `1d75351`, as did 8 of 82,000 fresh ones at `ed50dd1`. Those eight led to [B107](bugs/107-late-frames.md) and [B108](bugs/108-a-copy-was-refused.md). The first two pass at `1d75351` with B108's fix.
- **A cut during a merge once missed the 5 s on real processes,** but 32 further cuts did not.
- **B744's script twice had no write acknowledged** on a busy machine, and so could not tell.
- **A follower that misses the draining of several very large sorted sets** may need over 5 s to catch up, by reasoning ([B1640](bugs/1640-a-follower-caught-up-on-sifts.md)).
- **`RankedCopy` keeps only 20 bits of a term,** so by reading a handoff that lasts through a recovery could wait.
- **Contended requests across groups timed out over 5 s into a fault** in six of 49 runs of a tester's load, on saturated cores.
- **Sidekiq 7 lost one scheduled job of 1,690** at a plain address whose node was stalled and restarted. Five restarts without stalls lost none.
- **B1620's script failed one run of three** after its partial fix. The healed node's digest may have been lost, and is resent only after 10 s.
- **A single node's mover stalls in the simulator** (`runWith(637, …)` with `startMerging` alone). That is the simulator's fault. Its random cuts can cut a machine off from itself, and its courier sends a step to its own node over that link,
  while the real courier calls the step directly. With `from != to` in `simulation.cut`, the seed passes. That is not committed, because it changes every seed's run in which a mover meets such a cut.
