# Journal

One page for each key decision: the problem, what was tried and what it measured, and why the choice fell as it did.
Failures and wrong guesses are kept. A page records its day; [docs/](../docs/) says what holds now.
[bugs.md](bugs.md) lists the bugs, and [bugs/](bugs/) has a page for each numbered bug: how it showed, its cause, the fix, and what that cost.

AI models wrote the code and these pages, and made every review and audit. An *independent* one had not written the code that it tested.
The *second* or *outside auditor* is a test program that is kept outside this repository.

| Being right | |
|---|---|
| [read-path.md](read-path.md) | reads confirmed by a majority, and leases as their rival |
| [log.md](log.md) | one write-ahead log for all of a node's groups |
| [direct-writes.md](direct-writes.md) | the loop submits the log's writes; whole blocks; snapshots that leave the log alone |
| [elections.md](elections.md) | how a group gets a new leader |
| [routes.md](routes.md) | leading clients out of the small side of a split |
| [rejoining.md](rejoining.md) | a disk that may have forgotten: the first design, which lost writes |
| [suspects.md](suspects.md) | the second: leave any one suspect out |
| [generations.md](generations.md) | a directory that was left on another machine |
| [damage.md](damage.md) | what one flipped bit costs |
| [merging.md](merging.md) | merging idle groups, and retiring the empty ones |
| [review-of-merging.md](review-of-merging.md) | what a model's review of merging found |
| [review-of-threads.md](review-of-threads.md) | what a model's review of threads, locks and reused memory found |
| [review-of-the-client-and-merges.md](review-of-the-client-and-merges.md) | what a model's review of the Go client, and of merges beside recovery, found |
| [scrubbing.md](scrubbing.md) | rereading files, and comparing replicas |
| [stored-findings.md](stored-findings.md) | remembering which replica is wrong, and how a healed one shows that it is not |
| [repair.md](repair.md) | replacing dead nodes unaided, and copying only what was lost |
| [copies.md](copies.md) | why a copied directory does not count, and which witnesses are trusted |
| [one-or-three.md](one-or-three.md) | a cluster is one node for life, or at least three |
| [witness.md](witness.md) | a model of the witness, and never writing over the only copy |
| [members.md](members.md) | changing members without losing the leader, and ending a move |
| [snapshots.md](snapshots.md) | a snapshot that outlasts its term, and does not jam its link |
| [recovery.md](recovery.md) | where the five seconds of an outage went |
| [retries.md](retries.md) | a retry applies once |
| [requests.md](requests.md) | one shape of request, one owner of its order, and its limits |
| [lending.md](lending.md) | commands across groups, by lending keys |
| [embargoes.md](embargoes.md) | the order of a feed when a key is lent: hide the write, and hold up no other |
| [marks.md](marks.md) | cutting all groups' logs at one state |
| [spilling.md](spilling.md) | the budget of frozen states, and why they spill to a file |
| [giving-back-any-pop.md](giving-back-any-pop.md) | giving back the item of a pop that does not block |
| [what-1.2-admitted.md](what-1.2-admitted.md) | what became of each fault that release 1.2.0's own records admitted |
| [lua-checked-build.md](lua-checked-build.md) | checking Lua's heap at every call |
| [simulating-libraries.md](simulating-libraries.md) | simulating the load of a library of functions |
| [opening-a-term.md](opening-a-term.md) | saving round trips in a failover on slow links |
| [ordered-cuts.md](ordered-cuts.md) | making those cuts keep the order of all writes |
| [archive-writer.md](archive-writer.md) | getting the logs into an archive without the store waiting for it |
| [standby.md](standby.md) | a second site that follows by whole cuts, and takes over |
| [breaking-the-standby.md](breaking-the-standby.md) | an independent check of what the standby promises, and its six finds |
| [lending-review.md](lending-review.md) | what a model's review of lending found, and what held |
| [watch.md](watch.md) | a watch is a ticket that the client holds |
| [booking.md](booking.md) | selling a seat once, though requests come late |
| [expiry.md](expiry.md) | when a hold ends |
| [agreed-time.md](agreed-time.md) | one definition of the time, which a minority of wrong clocks cannot move |
| [founding.md](founding.md) | founding a cluster exactly once |
| [scans.md](scans.md) | a SCAN that fails rather than miss keys, and scans that go by slot |
| [format-level.md](format-level.md) | one number for all formats, and a table of slots in the map |
| [ending-level-10.md](ending-level-10.md) | upgrading one level at a time, and opening older directories without shutting the way back too soon |
| [ends-of-connections.md](ends-of-connections.md) | one owner for the end of a connection, and stopping by what is known |
| [the-default-limit-on-memory.md](the-default-limit-on-memory.md) | why the default was lowered for a while |
| [level-13.md](level-13.md) | finding the forms that a closed level had gained, and moving them |
| [handoff-model.md](handoff-model.md) | the rules for moving a slot that is copied ahead |
| [naming-the-cluster.md](naming-the-cluster.md) | clients name their cluster, so nodes need not guess |
| [name-servers.md](name-servers.md) | going by a host's last addresses |
| [typed-input.md](typed-input.md) | reading what an operator types |
| [identity.md](identity.md) | two machines under one name are two nodes |

| Being fast | |
|---|---|
| [scale-runs.md](scale-runs.md), [torture-runs.md](torture-runs.md) | every run at scale, and of torture, before release 1.0 |
| [baseline.md](baseline.md) | the first measurement |
| [earlier-figures.md](earlier-figures.md) | figures of a data path that has been replaced |
| [speed.md](speed.md) | what each change to it gained |
| [loop.md](loop.md) | one loop for clients, peers and the engine |
| [cores.md](cores.md) | a thread for the clients, groups side by side, and huge pages |
| [engine-on-every-core.md](engine-on-every-core.md) | where the time of a request goes, why the slowest were slow, seats for the loops, and what stands in the way |
| [the-slowest-writes.md](the-slowest-writes.md) | why syncs stalled for 4 ms, short turns after a stall, and what is left of the slowest writes |
| [the-bad-seconds.md](the-bad-seconds.md) | loops that lost their cores, the core of the disk's interrupts, and what a shift of the load costs |
| [less-garbage-and-cheaper-writes.md](less-garbage-and-cheaper-writes.md) | where a node's garbage came from, and edits that are applied in runs |
| [a-node-returns-under-load.md](a-node-returns-under-load.md) | giving groups back no faster than clients connect, and storms of handshakes |
| [the-proxy-within-10-ms.md](the-proxy-within-10-ms.md) | loops with their own connections to the leaders, which lost, and a lighter last loop |
| [engine-under-a-backend.md](engine-under-a-backend.md) | scripts on the helpers, a bounded intake, the pace of turns, and scripts over several groups |
| [tail.md](tail.md) | where the last milliseconds are: threads, cache misses, and wrong guesses |
| [sharing.md](sharing.md) | sharing that loop without throttling anyone |
| [overload.md](overload.md) | more load than a node can take |
| [exhaustion.md](exhaustion.md) | one client that wants all of a node |
| [effects.md](effects.md) | the leader decides, and the log carries effects |
| [state-layout.md](state-layout.md) | how a group keeps its keys |
| [arena.md](arena.md) | keys in compact pages outside Go's heap, and the new bound on memory |
| [checkpoints.md](checkpoints.md) | checkpoints that write only what has changed, copies that read files, and 250 million tickets |
| [frozen-state.md](frozen-state.md) | one way to read a frozen state, for the archive and for memory that we manage |
| [hashed-pages.md](hashed-pages.md) | making a write cheap to apply, and a seat small |
| [large-nodes.md](large-nodes.md) | 100M seats on three nodes |
| [range-removal.md](range-removal.md) | how one effect removes any number of elements |
| [field-expiry.md](field-expiry.md) | how the fields of a hash expire, and how their deadlines change groups |
| [one-ordered-map.md](one-ordered-map.md) | how a collection is stored, and how a leader sees it |
| [cheaper-collections.md](cheaper-collections.md) | making writes to collections cheaper, and every family of commands beside Valkey |
| [commands-beside-valkey.md](commands-beside-valkey.md) | four large gaps to Valkey, the table of every family of commands, and Valkey's tests of functions |
| [one-train.md](one-train.md) | a rush on one train: trying scripts as reads, and journeys that share a loan |
| [types.md](types.md) | the encodings of collections, the limit on work, and their speed beside Valkey |
| [streams.md](streams.md) | how a stream and its groups are encoded |
| [feeds.md](feeds.md) | how changes and expiries get into a feed |
| [blocking.md](blocking.md) | where a blocked command waits, and how it outlasts tokens and leaders |
| [protocol.md](protocol.md) | the client protocol, and the server that speaks it |
| [client.md](client.md) | the Go client |
| [one-thread-figures.md](one-thread-figures.md) | figures from when a node had one thread |
| [stalls.md](stalls.md) | tracing the stalls that set the capacity, and making less garbage |
| [helpers.md](helpers.md) | helpers that keep their threads and their groups |
| [failover-under-load.md](failover-under-load.md) | losing a node at 80% of capacity, and the slowest requests |
| [steady.md](steady.md) | a leader that sends and commits without the Raft library between ticks |
| [capacity.md](capacity.md) | offering 3M requests a second, and every run beside Redis |
| [other-libraries.md](other-libraries.md) | libraries that the choice of commands did not come from |
| [outside-suites.md](outside-suites.md) | what Valkey's tests and real libraries still fail |
| [five-machines.md](five-machines.md) | Tappet and Redis Cluster on five separate machines |
| [real-machines.md](real-machines.md) | the backend load on 5 to 45 machines, and across sites |
| [forty-thousand-connections.md](forty-thousand-connections.md) | 40,000 connections on five starved machines, with a node that returns or is paused |
| [features.md](features.md) | every feature beside Redis, a second thread for the forwarder, and a Lua interpreter that lost |
| [release-figures.md](release-figures.md) | the figures in the manual, checked runs at 2.5M, quicker backups, and a tuning of scripts that lost |
| [load-generator.md](load-generator.md) | the generator behind every figure |
| [where-the-time-goes.md](where-the-time-goes.md) | the main job beside the hardware's limits and beside Valkey, and what stands in the way |
| [request-path.md](request-path.md) | why a pipelined request costs more than in 1.1.0, what was removed, and the gaps to Valkey that remain |
| [backend-load.md](backend-load.md) | the load of a real backend, its checker, and Valkey at its best |
| [client-loops.md](client-loops.md) | several loops for the clients, what they share, and what a request costs them |
| [idle-threads-send.md](idle-threads-send.md) | convoys of requests, helpers that send the client loops' replies, checkpoints that give way, and fewer collections |
| [crowds-and-readers.md](crowds-and-readers.md) | storms of connections, overload, feeds' readers and wide fan-out, and why io_uring gained nothing |
| [numbered-batches.md](numbered-batches.md) | how a proxy's requests share packets to their leaders, and what limits a proxy |
| [a-faster-proxy.md](a-faster-proxy.md) | three sleeps that delayed a lone write, and seats, pages and garbage at a full proxy |

| Running a cluster | |
|---|---|
| [placement.md](placement.md) | deciding where groups go |
| [balancing-by-cost.md](balancing-by-cost.md) | why long runs failed, and how a busy node gives groups away |
| [losing-a-node.md](losing-a-node.md) | each phase of a failover under load, and which of them were the generator's |
| [sites.md](sites.md) | who leads after a site is lost, and why reads have their own connections |
| [rebalancing.md](rebalancing.md) | splitting groups unasked, and sharing them among cells by bytes and load |
| [handoffs.md](handoffs.md) | moving slots between groups, and founding groups in a serving cluster |
| [gossip.md](gossip.md) | who is up, and who leads |
| [thousand-by-default.md](thousand-by-default.md) | 1,000 nodes on one machine, with default settings |
| [thousand-machines.md](thousand-machines.md) | 1,000 machines could not be had; 1,000 nodes on 100, through faults |
| [packets.md](packets.md) | a client's packets in a large cluster |
| [scale.md](scale.md) | what limits a cluster of each size |
| [giving-way.md](giving-way.md) | one measure for who should lead |
| [health.md](health.md) | superseded: one signal for a slow CPU, disk or link |
| [slow-nodes.md](slow-nodes.md) | superseded: a node that is up, but short of CPU |
| [idle.md](idle.md) | what an idle node pays for |
| [security.md](security.md) | keeping strangers out |
| [least-privilege.md](least-privilege.md) | limits on keys and channels, roles for backups and monitoring, and the audit log |
| [strangers.md](strangers.md) | one allowance for all who have not logged in |
| [sampling.md](sampling.md) | finding hot tags, busy clients and slow commands, also behind a proxy |
| [import.md](import.md) | copying a running Redis in, without overwriting the target's own writes, and making that fast |
| [following.md](following.md) | keeping up with a Redis until its writers stop, what its tracking misses, and moving out again |
| [trying-limits-and-moves.md](trying-limits-and-moves.md) | what a model that wrote none of them did to limits, the audit log, following and export, and what held |
| [watching-the-proxy.md](watching-the-proxy.md) | the proxy's metrics, and where hits, misses, expiries and errors are counted |
| [watching.md](watching.md) | metrics, the status page, and one judgement of health for all signals |
| [publishing.md](publishing.md) | how a message finds its subscribers without going to every node |
| [subscriptions.md](subscriptions.md) | when an `UNSUBSCRIBE` is confirmed, and what the simulator found once it ran subscribers |
| [delivered-or-closed.md](delivered-or-closed.md) | a message is delivered, or its subscriber is closed |
| [plain-address.md](plain-address.md) | one forwarder, so that stock clients never resend |
| [forwarder-patience.md](forwarder-patience.md) | how long the forwarder keeps a client waiting, and how it knows a resent write |
| [a-node-that-is-killed.md](a-node-that-is-killed.md) | how the other nodes hear of a death before its clients can resend |
| [copies-at-the-leader.md](copies-at-the-leader.md) | how a leader knows a write that was resent at another node, what that costs, and why cheaper rules fail |
| [copies-at-another-node.md](copies-at-another-node.md) | why a plain address answers writes early, and warns other nodes of long pipelines |
| [awaited-tokens.md](awaited-tokens.md) | settling a forwarded write after its retry record has gone |
| [numbered-databases.md](numbered-databases.md) | databases 1 to 15, each a slot that travels with a hash slot |
| [backups.md](backups.md) | backups are reads, and restores are writes to closed groups |
| [restoring.md](restoring.md) | restoring a second or some keys from the archive, how long that takes, and backups in S3 |
| [recover.md](recover.md) | bringing back groups that have lost their majority |
| [recovering-by-slot.md](recovering-by-slot.md) | choosing the newest copy of each slot |
| [kubernetes.md](kubernetes.md) | the manifest for three zones, and how far it was tried |
| [salvage.md](salvage.md) | a backup from the directories of stopped nodes |

| Proving it | |
|---|---|
| [testers-after-1.2.md](testers-after-1.2.md) | what five testers found, what the fixes cost, and the leads that are left |
| [testers-at-the-limits.md](testers-at-the-limits.md) | what testers found after the work on speed |
| [unsteady-queue-tests.md](unsteady-queue-tests.md) | why three tests of job queues failed now and then |
| [checker-search.md](checker-search.md) | how the checker searches |
| [checker-cores.md](checker-cores.md) | what a counterexample is, and how it is found |
| [checker-explanations.md](checker-explanations.md) | naming an anomaly only when the history shows it |
| [checker-trust.md](checker-trust.md) | refusing input, and confirming "invalid" |
| [journeys-tested.md](journeys-tested.md) | checking and measuring commands across groups |
| [checker-shapes.md](checker-shapes.md) | repeated values, counts that go down, and deletes of several keys |
| [checker-jepsen.md](checker-jepsen.md) | reading real Jepsen logs, and saying only what is true |
| [checker-live.md](checker-live.md) | checking a stream in bounded memory |
| [checker-scale.md](checker-scale.md) | checking 90M operations in 8 GB |
| [model.md](model.md) | a model of what we add to Raft, and what it found |
| [simulator.md](simulator.md) | the same code on a seeded disk, network and clock |
| [replies-that-were-not-read.md](replies-that-were-not-read.md) | what TCP says of a reply that crosses a timeout, and how a pipeline in pieces is known |
| [simulated-forwarder.md](simulated-forwarder.md) | the rules for retries as a pure package, and forwarders and their clients drawn from a seed |
| [simulator-false-alarms.md](simulator-false-alarms.md) | two seeds that the simulator blamed wrongly |
| [parallel-tests.md](parallel-tests.md) | running the tests side by side without starving those that keep time |
| [steady-tests.md](steady-tests.md) | why tests failed by chance, and the order in which CI runs them |
| [steady-tests-torture.md](steady-tests-torture.md) | how near torture comes to each of its limits |
| [steady-tests-clients.md](steady-tests-clients.md) | chance failures in the tests of clients, queues and commands, and a hang in ioredis |
| [steady-tests-operations.md](steady-tests-operations.md) | chance failures in the tests of founding, disks, splits, backups and repairs |
| [steady-tests-floods.md](steady-tests-floods.md) | chance failures and margins in the tests of floods, slow links and memory |
| [steady-tests-packages.md](steady-tests-packages.md) | chance failures in the tests of single packages, and which tests draw their seeds anew |
| [mutants.md](mutants.md) | small mistakes by the thousand, to test the tests |
| [review-of-changed-tests.md](review-of-changed-tests.md) | whether the tests that were replaced are as strict, as a model judged it |
| [review-of-tests-since-release.md](review-of-tests-since-release.md) | the same for the tests that changed after release 1.0 |
| [eased-tests.md](eased-tests.md) | which of fifteen eased tests have been restored, and what the others hide |
| [review-of-the-steady-leader.md](review-of-the-steady-leader.md) | what a model tried against the steady leader and reused memory, and what it found |
| [review-of-feeds-and-databases.md](review-of-feeds-and-databases.md) | what a model tried against feeds, numbered databases, publishing and import, and what it found |
| [review-of-recovery.md](review-of-recovery.md) | what a model tried against recovery and unaided splits, and what it found |
| [scripts.md](scripts.md) | Lua: its guards, its tokens, and floods of slow scripts |
| [lua-engine.md](lua-engine.md) | a Lua engine of our own, with the limits built in |
| [functions.md](functions.md) | libraries of functions, with a copy in every group |
| [torture.md](torture.md) | faults on real processes |
| [starved.md](starved.md) | two fault tests that failed on an overloaded machine |
| [audit.md](audit.md) | attacking the store from outside, and what that missed |
| [audit-first-fixes.md](audit-first-fixes.md) | the same attack on the first fixes |
| [audit-after-the-fixes.md](audit-after-the-fixes.md) | the same again, after the later fixes |
| [audit-new-features.md](audit-new-features.md) | the audit of types, scripts, queues, the proxy and splits |
| [findings-again.md](findings-again.md) | the faults of the last release, tried again as a user |
| [audit-feeds-and-recovery.md](audit-feeds-and-recovery.md) | the audit of feeds, databases, channels, growth and recovery |
| [audit-journeys.md](audit-journeys.md) | the audit of requests across groups, merges, scrubbing and upgrades |
| [audit-release.md](audit-release.md) | the audit of release 1.0: pipelines across groups, operators' commands, the manual and changed tests |
| [cost-of-the-fixes.md](cost-of-the-fixes.md) | what the fixes since release 1.0 cost the request path |
| [bugs-since-the-release.md](bugs-since-the-release.md) | one table of what was fixed since release 1.0, what that cost, and what is open and why |
| [changed-tests.md](changed-tests.md) | whether the tests that changed since release 1.1 are as strict |
| [check-after-1.1.md](check-after-1.1.md) | an independent check of patience, subscriptions, feeds, imports and limits under faults |
| [check-of-several-loops.md](check-of-several-loops.md) | an independent check of several client loops, scripts side by side and keys outside the heap |
| [check-of-checkpoints-and-trials.md](check-of-checkpoints-and-trials.md) | an independent check of patches, scripts that are tried as reads, shared loans and fields that expire |
| [check-of-the-standby.md](check-of-the-standby.md) | an independent check of the standby with other features, of the archive, and of resent writes with real clients |
| [pops-in-an-outage.md](pops-in-an-outage.md) | giving back the item of a pop that no client got, and the designs that lost |
| [incurable.md](incurable.md) | the bugs that are said to have no cure, and attempts to cure them |
| [breaking-the-forwarder.md](breaking-the-forwarder.md) | an attempt to break the rules on copies, subscriptions and feeds: what broke, and what held |
| [leads.md](leads.md) | what was seen once, and what became of it |
| [following-the-manual.md](following-the-manual.md) | what tripped a model that ran a cluster from the manual alone, and what was rewritten |
| [manual.md](manual.md) | a manual in plain sentences, and the details that left it |
