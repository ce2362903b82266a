# Bugs that the tests found

Each row is a bug that was once on the main branch. The regression tests are scenarios in
[internal/lab/sim](../internal/lab/sim) unless a package is named: `go test ./internal/lab/sim -run NAME -v -story` prints all that
happens in one. A bug marked † is put back by `planted.TestPlantedBugsAreCaught`, which requires its scenario to fail.

## Still open

[The README](../README.md#known-issues) lists the open bugs. Those from B700 on, whether open or mended, have their rows in [another table](bugs-since-the-release.md). These are further details, and limits that have no number.

After a loss of power a node reads its whole directory before it serves. With the peak's data that is about 425 MiB, or 3.4 s at 125 MiB a second, so a much slower disk would miss the 5 s.
So would that disk in the midst of a burst of writes, when the log can hold [twice the data](bugs/29-long-log.md).

`strangers.TestStrangersTakeNoMemoryLeadershipOrMetrics` and `tortured.Test500MillisecondsOfDrift` each failed once on an overloaded machine, and the output was lost, so the causes [can only be inferred](starved.md).
The second has failed since only when all five disks stood still for over 3 s, and never with a wrong answer.
The first has also failed once because its attacker could make no connection at all, on a machine where other floods had just run. It now says why.

The pages of [B39](bugs/39-queues-feed-themselves.md#limits) and [B40](bugs/40-large-writes.md#limits) have the limits of thin and far links.

Disks that are all slow by turns, for a second at a time, move groups; [more so on slow links](giving-way.md#a-slow-disk-among-slow-links), where a hand-over can stop a group for 2 to 3 s at round trips of 300 ms or more.

A leader that is needed for a majority does not give way, however slow it is, though it might do less harm as a follower.

If nodes' and clients' clocks were all over two minutes ahead, for over two minutes, tokens are refused for longer than two minutes after they are set back.
No safe rule avoids that: see [guarantees.md](../docs/guarantees.md#what-is-impossible).

Programs that share an address and a user are one client, whose share goes by connection. Beside hundreds of greedy connections of its own client, one that needs more than
an even part falls seconds behind, and may be refused or closed. A new one may be locked out by those that were closed politely and still wait for their go. Many addresses get many shares.
A client that keeps one node much busier than its peers can still make it hand a group over.

If several stalled groups, or one command of several MiB, fill the window, a client's large writes to other groups go one at a time, and only while no other group has had one in the last 25 ms.

One deep pipeline, and writes of 16 KiB, are slower than at `fde404a`: [the loop is full](sharing.md#what-is-left).

The Go client lets in the first 500 ms of an overload, so at ten times a connection's capacity those calls wait 5 s. At over 17 times it sees a burst or a silent node, and may not refuse before calls time out.
Only the Go client refuses overload. Another client that sends without waiting for answers builds a queue in itself, until its own timeouts end it.

Keys that a writer has forged to share one hash cannot be listed by `SCAN`, which [gives an error](bugs/27-keys-of-one-hash.md) and a cursor past them.

Of 120,000 seeds from 6100000000 on `e63bc95`, none gave a wrong answer or lost a write. One missed the 5 s, after its round trips had jumped: by its symptoms, that is B39.
Of 82,000 from 7200000000 on `ed50dd1`, none gave a wrong answer, but eight missed the 5 s; they led to [B107](bugs/107-late-frames.md) and [B108](bugs/108-a-copy-was-refused.md).
With those mends, none of 50,000 missed it, and two failed in other ways (B109 and B110).
Of 200,000 from 8100000000 on `5c4a30c`, none gave a wrong answer or missed the 5 s, and three were B109 or B110. With those mended, none of 60,000 from 8200000000 failed.
Of 136,000 from 8500000000 on `8ea4910`, three missed the 5 s (B107, and B126 twice), and one was B127. Of 200,000 from 8700000000 on `a57a2b9`, whose core is the present one, three missed it (B126), and one was B132.
None of them gave a wrong answer or lost a write.

`tappet torture --seats 2000000 --rate 150000 --party 4 --duration 10m` passed with seed 1 just after [B83](bugs/83-a-write-answered-last.md)'s fix. On `e63bc95`, three such runs at once on 32 cores (seeds 1, 2006212958 and 13109745)
all **failed as inconclusive**: each checker fell a minute behind, after 48 to 79 million valid operations. They kept every other promise, and no group went 3.7 s without a write.
The two fresh seeds were then run with 16 cores each and nothing beside them. Both passed, with 94M and 93M operations, and no stop over 2.6 s.
So did seeds 1 and 730119245 on `5c4a30c`, in the same way: 97M and 93M operations, whose longest stops were 2.6 and 4.9 s.

## Numbered bugs

B1 to B59 were found in `8d8a9ea` by independent reviews, and the later ones while those were mended. Each page names its tests. One that is *open*, in whole or in part, is among the [known issues](../docs/known-issues.md).

| | What happened |
|---|---|
| [B1](bugs/01-volume-under-a-running-node.md) | A volume that was mounted under a running node was overwritten |
| [B2](bugs/02-old-founder.md) | A founder's old disk sold a sold seat |
| [B3](bugs/03-a-second-cluster.md) | `init` founded a second cluster beside a healthy one |
| [B4](bugs/04-a-client-strays.md) | The Go client strayed into another cluster, and `status` took another's word |
| [B5](bugs/05-copies-of-an-attempt.md) | One call of the Go client applied twice, and a write that was "not done" was done |
| [B6](bugs/06-token-fingerprint.md) | A reused token ended nodes, or was acknowledged and not applied |
| [B7](bugs/07-files-of-a-moving-group.md) | A node deleted what a stopped group needed |
| [B8](bugs/08-a-backup-that-is-not-saved.md) | A backup that said "Saved" was not |
| [B9](bugs/09-pipeline-order.md) | A pipelined request overtook one that its client would resend (partly open) |
| [B10](bugs/10-frame-over-4-gib.md) | A log frame over 4 GiB was acknowledged, and then vanished |
| [B11](bugs/11-late-vouch.md) | A late copy of a vouch counted after a later rollback |
| [B12](bugs/12-two-voters.md) | Two old disks of two voters elected each other |
| [B13](bugs/13-start-tears-a-frame.md) | A start could tear a frame that had been acknowledged |
| [B14](bugs/14-ignored-flush.md) | Under gVisor no acknowledged write was flushed |
| [B15](bugs/15-files-that-are-not-tappets.md) | Tappet destroyed files that were not its own |
| [B16](bugs/16-followed-file-rewritten.md) | `check --follow` passed a bad history whose file was rewritten |
| [B17](bugs/17-jepsen-misread.md) | Three bad Jepsen histories passed |
| [B18](bugs/18-torture-without-load.md) | Torture passed with no load running, and `bench merge` with a bad part |
| [B19](bugs/19-correct-store-blamed.md) | A correct store was called invalid |
| [B20](bugs/20-false-counterexamples.md) | A counterexample was misquoted, not minimal, or falsely explained |
| [B21](bugs/21-witness-directory.md) | A local user could have the node overwrite any file |
| [B22](bugs/22-not-restarted.md) | The unit never restarted a crashed node, and the container did not survive a reboot |
| [B23](bugs/23-client-stack.md) | The Go client overflowed its stack, and `Close` left a connection |
| [B24](bugs/24-reused-buffers.md) | Any user could pin gigabytes for good |
| [B25](bugs/25-calls-of-reset-connections.md) | The calls of connections that were reset piled up without limit |
| [B26](bugs/26-uncounted-buffers.md) | Connections had buffers that nothing counted |
| [B27](bugs/27-keys-of-one-hash.md) | One SCAN copied any number of keys that share a hash |
| [B28](bugs/28-restating.md) | What was logged during a snapshot was written again, as one record |
| [B29](bugs/29-long-log.md) | The log outgrew the data, and stayed long |
| [B30](bugs/30-a-full-follower.md) | In a cell of nine a node held five times its limit, and retry records kept their memory for minutes (partly open) |
| [B31](bugs/31-strangers-outside-their-allowance.md) | Strangers took memory and time that their allowance did not count (partly open) |
| [B32](bugs/32-a-few-addresses.md) | Four addresses with no password kept clients out, and eight kept a majority apart |
| [B33](bugs/33-client-beside-a-slow-majority.md) | The Go client starved beside a slow majority, and took an election for overload |
| [B34](bugs/34-snapshots-for-ever.md) | A follower took snapshots for ever |
| [B35](bugs/35-two-laggards.md) | A majority with two lagging nodes waited up to 23 s |
| [B36](bugs/36-deaf-nodes.md) | Nodes that were heard, but heard nothing, kept a majority from standing |
| [B37](bugs/37-slow-disks-and-links.md) | Evenly slow disks or links broke failover (partly open) |
| [B38](bugs/38-resigning-and-staying.md) | A leader resigned for a useless suspect, and a sick one stayed |
| [B39](bugs/39-queues-feed-themselves.md) | Queues fed themselves (partly open) |
| [B40](bugs/40-large-writes.md) | One large write on thin links was never stored, and stopped other groups (partly open) |
| [B41](bugs/41-a-throttle-that-outlasts-its-fault.md) | The fault injector went on throttling after its fault had ended |
| [B42](bugs/42-disowned-too-soon.md) | A voter was disowned by what was never committed |
| [B43](bugs/43-sole-node.md) | A sole node never started again, or started without its store |
| [B44](bugs/44-two-inits.md) | Founding got stuck until every node was emptied |
| [B45](bugs/45-dead-newcomers.md) | Newcomers that died during a move could never be removed |
| [B46](bugs/46-put-back.md) | Groups were left a voter short by a node that could have caught up (partly open) |
| [B47](bugs/47-client-clock-leap.md) | One leap of its clock stopped the Go client's writes |
| [B48](bugs/48-client-refuses-a-light-load.md) | The Go client refused for two minutes at 30% load |
| [B49](bugs/49-clocks-and-certificates.md) | With credentials, two wrong clocks stopped the cluster |
| [B50](bugs/50-zones.md) | A group did not outlive the loss of a zone |
| [B51](bugs/51-green-signals.md) | A cluster that had stopped wholly paged nobody, and a hub said that it could be spared |
| [B52](bugs/52-a-backup-and-a-silent-minority.md) | A backup failed when two of five nodes fell silent |
| [B53](bugs/53-checker-limits.md) | The checker overran `--timeout`, `--memory` and `--max-lag` |
| [B54](bugs/54-following-a-compressed-history.md) | A compressed history that grew slowly could not be followed |
| [B55](bugs/55-steady-reader.md) | A client that read 100 replies a second was closed as one that read none |
| [B56](bugs/56-bad-sector.md) | One bad sector cost a node every group |
| [B57](bugs/57-rolling-restart-with-tls.md) | The manual's rolling restart restarted nothing with `https://` addresses |
| [B58](bugs/58-unreached.md) | A node that clients cannot reach kept its groups (partly open) |
| [B59](bugs/59-a-wrong-mtu.md) | A node with a wrong MTU took its groups back within seconds |
| [B60](bugs/60-late-removal.md) | A late copy of `node remove` removed a later node of that name |
| [B61](bugs/61-slow-disk-on-a-busy-machine.md) | Torture's `slow-disk` failed a sound store on a busy machine |
| [B62](bugs/62-shrinking-beside-a-newcomer.md) | Groups shrank to four while a fifth node waited to come in |
| [B63](bugs/63-resting-together.md) | Nodes that rested together changed their minds at every tick |
| [B64](bugs/64-a-new-leader-forgets-refusals.md) | A change of leader forgot that tokens were being refused |
| [B65](bugs/65-sixteen-snapshots-at-a-time.md) | Three of five, two of them behind, needed over 6 s on long links (partly open) |
| [B66](bugs/66-a-cell-that-needs-its-slow-node.md) | A slow leader stayed, because its cell had no majority without it |
| [B67](bugs/67-a-start-syncs-too-often.md) | On slow disks, a start's own syncs used up the 5 s |
| [B68](bugs/68-blamed-for-noticing.md) | The simulator blamed a node for noticing a real rollback |
| [B69](bugs/69-a-sole-voter-waits-for-a-map.md) | A sole voter waited for a newer map without limit, and then 2 s more |
| [B70](bugs/70-an-answer-after-2-s.md) | A request that timed out was answered just after its 2 s |
| [B71](bugs/71-stopped-is-not-overloaded.md) | The Go client took a group that had stopped for an overloaded one |
| [B72](bugs/72-a-crowd-waits-for-the-window.md) | A crowd that waited with large commands took the whole of every turn |
| [B73](bugs/73-a-lost-group-fills-disks.md) | While one group was lost on three nodes, their disks filled |
| [B74](bugs/74-restating-a-damaged-replica.md) | A replica that had lost records was restated in one record |
| [B75](bugs/75-a-late-vote.md) | A replica that had just voted stood at once |
| [B76](bugs/76-the-client-wastes-time-in-a-split.md) | The Go client wasted time in a split |
| [B77](bugs/77-forgotten-generations.md) | A replica that was let in again after 256 others had left could lose a write |
| [B78](bugs/78-slow-voters-not-counted-on.md) | On evenly slow disks, leaders did not count on sound voters |
| [B79](bugs/79-a-count-that-rises.md) | The checker was inconclusive on a count that only rises |
| [B80](bugs/80-a-long-configuration.md) | A group with some 4,600 records of generations could send no snapshot |
| [B81](bugs/81-mixing-during-an-outage.md) | Mixing old cells again while a node was down cost a group its spread over zones |
| [B82](bugs/82-a-count-at-the-end-of-its-range.md) | The checker was inconclusive on a count at the end of its range |
| [B83](bugs/83-a-write-answered-last.md) | The stream checker gave up on a hold that was answered after its successor |
| [B84](bugs/84-a-snapshot-of-another-history.md) | A snapshot of another history could replace a replica's own |
| [B85](bugs/85-an-old-gap-stops-a-single-node.md) | A single node refused to start over a gap that had cost it nothing |
| [B86](bugs/86-what-a-vouch-says.md) | `tappet node vouch` said that a node trusted its disk while it still waited |
| [B87](bugs/87-a-move-that-could-wait.md) | A group gave up its spread over zones for a move that could wait |
| [B88](bugs/88-a-batch-sent-twice.md) | Go-redis ran a pipeline's acknowledged writes again |
| [B89](bugs/89-a-release-falls-behind.md) | In a go-redis pipeline, `MDELIFEQ` took effect after what followed it |
| [B90](bugs/90-a-removal-beside-a-full-disk.md) | Removing a sound node left groups to a full disk |
| [B91](bugs/91-a-hidden-wait.md) | No signal said that a leaving node waited for a vouch |
| [B92](bugs/92-a-backups-patience.md) | A backup gave up at the second restart of a node |
| [B93](bugs/93-moved-on-ipv6.md) | On IPv6, `redis-cli -c` could follow no `MOVED` |
| [B94](bugs/94-a-streams-memory.md) | `tappet check --follow` passed `--memory` on a stream of many keys |
| [B95](bugs/95-through-two-voters.md) | Growing from one node, the loss of one newcomer could end a group |
| [B96](bugs/96-joined-files.md) | The checker blamed a correct store for two recorders' joined files |
| [B97](bugs/97-a-backlog-of-large-reads.md) | The Go client refuses a fixed backlog of large reads, and the small writes beside it (open) |
| [B98](bugs/98-a-kept-number-in-another-zone.md) | A successor in another zone kept the old number, and could never restart |
| [B99](bugs/99-let-in-without-end.md) | The successor of a node that was being removed was let in again without end |
| [B100](bugs/100-watching-through-a-node-that-is-cut-off.md) | `tappet node remove` never ended if the node that it had asked was cut off |
| [B101](bugs/101-dev-vouched-too-soon.md) | `tappet dev` vouched for an old founder before its cluster could call |
| [B102](bugs/102-an-interrupted-dev.md) | `tappet dev` did not resume a directory whose founding was interrupted |
| [B103](bugs/103-a-frame-put-back.md) | A log file that was put back stopped a single node |
| [B104](bugs/104-the-pool-of-replies.md) | Slow readers at many addresses had everybody's larger replies refused (partly open) |
| [B105](bugs/105-a-paused-init.md) | An `init` that was paused founded after its reservations had lapsed |
| [B106](bugs/106-padded-scans.md) | Commands of 8 MB hold up others' large writes (mended for `SCAN`, and otherwise open) |
| [B107](bugs/107-late-frames.md) | Late frames and pauses passed for a queue when a route grew |
| [B108](bugs/108-a-copy-was-refused.md) | A snapshot that was sent again was refused while the first was slow to save |
| [B109](bugs/109-disowned-after-a-move.md) | The simulator took a disowned directory for recovered |
| [B110](bugs/110-false-comfort.md) | A leader said that it commits while a write waited for one round after another |
| [B111](bugs/111-dev-vouched.md) | `tappet dev` vouched for an old copy of its directory, which then served stale data |
| [B112](bugs/112-a-pending-discard.md) | A replica's successor could rest on a snapshot that was about to be discarded |
| [B113](bugs/113-ioredis-splits-a-pipeline.md) | ioredis reordered a pipeline after one `TRYAGAIN` |
| [B114](bugs/114-a-retired-node-returns.md) | A node that had been removed came back, and ousted a later one of its name |
| [B115](bugs/115-another-build-joins.md) | An empty node of another build was let in |
| [B116](bugs/116-a-new-authoritys-users.md) | The manual's move to a new authority never installed the new users |
| [B117](bugs/117-five-dials.md) | The go-redis example missed the 5 s when a machine went dark |
| [B118](bugs/118-a-backup-waits-for-itself.md) | A backup gave up while it waited for its own copy |
| [B119](bugs/119-a-rush-at-a-starved-node.md) | A node that is short of CPU keeps a rush of new connections waiting (open) |
| [B120](bugs/120-a-snapshot-on-a-dead-connection.md) | A snapshot on a dead connection stopped its group for 10 s |
| [B121](bugs/121-jitter-and-snapshots.md) | Jitter shrinks a snapshot's window |
| [B122](bugs/122-the-examples-tokens.md) | One leap of its clock stopped the writes of the go-redis and ioredis examples |
| [B123](bugs/123-swapped-addresses.md) | Nodes that had swapped addresses did not find each other |
| [B124](bugs/124-hand-overs-and-holds.md) | Hand-overs made holds end late |
| [B125](bugs/125-a-slow-save.md) | A snapshot that was slow to save was sent for ever |
| [B126](bugs/126-disowned-and-not-told.md) | A directory that is disowned is not told while its group cannot commit |
| [B127](bugs/127-a-removed-machines-disk.md) | The simulator waited for the disk of a machine that had been removed |
| [B128](bugs/128-a-group-at-its-limit.md) | A follower does not catch up in a group that is written at its limit |
| [B129](bugs/129-a-spare-file-that-is-gone.md) | A spare log file that was deleted stopped a running node's writes |
| [B130](bugs/130-a-failed-sync-of-the-map.md) | A failed sync of the map's record did not end the process |
| [B131](bugs/131-a-file-in-the-hollow.md) | A log file that is put back into a hollow keeps a lost group stopped |
| [B132](bugs/132-deleted-on-old-word.md) | An old disk deletes its replica on old word, though the group has moved back |
| [B140 to B149](bugs/140-reading-the-request-path.md) | A crash, a reordered write, an unguarded transaction and seven more, from a close reading of the request path |
| [B160](bugs/160-a-directory-from-the-image.md) | A copy goes unnoticed in a directory that came with the machine's image |
| [B200 to B205](bugs/200-reading-splits-and-repairs.md) | Groups of two voters, an endless backup, a crash at every start and three more, from a close reading of splits and repairs |
| [B181](bugs/181-a-cell-of-two.md) | A cell that had lost three nodes was given a group of two voters |
| [B220 to B224](bugs/220-reading-the-queues.md) | Blocking pops that held up a shared connection, and four more, from a close reading of queues |
| [B225](bugs/225-slow-scripts-on-a-starved-node.md) | A flood of slow scripts moved leaders on a node that was short of CPU |
| [B226 and B227](bugs/226-two-faults-of-a-full-run.md) | A repair waited for room after an empty node had joined, and pipelined scripts ran out of the forwarder's time |
| [B340 to B346](bugs/340-reading-feeds-and-databases.md) | Feeds that lost changes after a refused request, a transaction in the wrong database, a script that was never stopped, and four more, from a close reading of feeds and databases |
| [B330 to B337](bugs/330-reading-recovery.md) | Newer keys under a backup, a last copy dropped, two owners and five more, from a close reading of `tappet recover` |
| [B260](bugs/260-a-large-entry-wakes-a-crowd.md) | A large entry that wakes a crowd turns some of it away |
| [B280](bugs/280-one-address-one-group.md) | A Go client that was given only the leader of a cluster with one group could not fail over |
| [B350](bugs/350-a-subscriber-before-the-cluster.md) | A subscriber crashed a node that had no cluster yet |
| [B351](bugs/351-an-import-after-an-outage.md) | After an outage, an import takes its own copies for conflicts |
| [B360](bugs/360-a-partial-backup-said-saved.md) | A partial backup said "Saved", which is promised only of a whole one |
| [B370](bugs/370-a-helper-that-two-waited-for.md) | A node could deadlock when it ran its groups side by side |
| [B400](bugs/400-a-copy-that-barely-gained.md) | A handoff whose copy barely gained on the writes did not end |
| [B410](bugs/410-replies-held-after-a-redirection.md) | After a redirection, a busy connection got no replies for 250 ms |
| [B440](bugs/440-no-start-after-a-merge.md) | No node could start once a group had been retired |
| [B470 to B479](lending-review.md) | Wrong answers and stalls where loans meet feeds, expiries, pipelines and waiters |
| [B510](bugs/510-the-only-one-that-can-win.md) | A leader steps down though only it can win |
| [B512](bugs/512-a-group-that-is-never-founded.md) | A new group that loses half of its founders is never founded |
| [B530 and B531](bugs/530-a-task-that-took-the-lock-twice.md) | A new leader could deadlock when it sent a snapshot in a full turn; a task read the sizes of other groups |
| [B540](bugs/540-a-group-that-crawled.md) | The last groups of a leader with a thin uplink crawled for seconds before it gave them up |
| [B560](bugs/560-a-group-without-a-leader-took-no-room.md) | A group that was between leaders seemed empty, so a repair could overfill a node |
| [B620](bugs/620-a-list-of-clients-ended-the-node.md) | `CLIENT LIST` or `CLIENT KILL` could end a node or a proxy that had 128 connections |
| [B621](review-of-threads.md) | A broadcast read the flags of a request while the store changed them |
| [B630](bugs/630-a-leader-resigned-though-it-was-needed.md) | A hand-over fails while an election needs every vote, and the group misses the 5 s |
| [B640](review-of-the-client-and-merges.md) | `tappet recover` served slots empty if the survivor had missed their handoff, though a backup had their keys |
| [B641](review-of-the-client-and-merges.md) | It left an emptied merging group closed for good, which made salvage fail |
| [B642](review-of-the-client-and-merges.md) | A merging group that it had founded again was never retired |
| [B511](bugs/511-a-frame-without-its-padding.md) | Scrubbing called a sound log damaged |
| [B570 and B571](steady-tests-floods.md) | A pause of a second made the cluster unready for a moment; one reason for dropping clients hid others in the log |
| [B580 and B581](steady-tests-packages.md#two-faults-of-the-go-client) | The Go client took an election for overload; after a pause, it could choose between two clusters |
| [B450](bugs/450-a-coloured-event.md) | The checker skipped a coloured event of a Jepsen log, and passed a stale read |

## Wrong answers and lost data

| Bug | Found by | Cause | Regression test |
|---|---|---|---|
| A seat was sold twice after a node went back to a machine that it had left † | an independent review | That machine's witness vouched for the old directory. Only the other replicas can know that a copy has run since, and nothing told them. | `TestANodeGoesBackToTheMachineThatItLeft`, `disks.TestANodeThatGoesBackToItsOldMachineDoesNotCount` |
| A leader was sound before its disk was, so a second rollback seemed allowed, and lost a write † | the same | It was cleared by applying an entry, which a leader does without its own disk. | `TestALeaderIsNotSoundBeforeItsDiskIs` |
| With four voters, an old directory beside one rolled-back disk lost a write † | an independent review | Three of four cleared a suspect, so only two others held the record that outdates its old copy. | `TestAnOldDirectoryBesideOneDeceiver` |
| A missing newest log file went unnoticed across a reboot † | the same | The mark that said that the log goes on was not synced, and not written at all after a fork. | `TestAMissingNewestFileAfterAPowerCut`, `TestAMissingNewestFileAfterAFork` |
| A newest log file that was put back by a copy that does not overwrite restored nothing, and nothing said so | an independent review | The node had begun a new file under the missing one's name. | `wal.TestAMissingNewestSegmentKeepsItsNameAndIsStillMissed` |
| One heartbeat had a damaged replica write over records that could have been put back | the same | It showed that there was a leader, but not that it had a quorum. | `TestAHeartbeatWritesOverNothing`, `TestADeposedLeadersHeartbeatWritesOverNothing` |
| Three logs that were mended stayed in doubt, if the leader had stayed up | the same | Without a quorum, it kept what their replicas had said from memory. | `TestABitThatIsPutBackHelpsThoughTheLeaderStayedUp` |
| A whole log that was put back was deleted when the next segment began | the same | The new log's first frame called every earlier segment spare. | `TestALogThatIsPutBackIsNotDeleted` |
| `init` founded a second, empty cluster at the addresses of wiped founders that were waiting to be let back in | an independent review | They showed a nonce, as a node that has never belonged does. | `founding.TestWipedFoundersDoNotFoundAgain` |
| It still did, though a survivor had called them, if one of their seeds was frozen | an independent review | They learnt that they were missed only by calling back, which waited behind the seed. | `founding.TestWipedFoundersWithASilentSeedDoNotFoundAgain`, `cluster.TestANodeThatHasBeenCalledFoundsNoOtherCluster` |
| A directory that had lost `member` and `identity` deleted its old files while a group that was leaving it might need them | review, then reproduced | It had joined as a new node, and looked only for moves off its new number. | `loop.TestFilesThatAreSetAsideOutlastTheMovesOfTheirFormerNode` |
| A node that a survivor called just after `init` had seen it founded a second cluster all the same | an independent review | It refused `init`, but then called the first founder back, and that map took the survivor's place in its memory. | `cluster.TestCallingAFounderBackForgetsNoSurvivor` |
| A refused write could take effect, if a proxy repeated it on the same connection | an independent review | A first attempt's refusal has no record, and its ticket kept copies only off other connections. | `front.TestAFirstAttemptRunsOnlyOnce` |
| With `--leases`, a leader that was cut off went on refusing conditional writes, where only reads were documented | an independent audit | A refusal that is not logged was confirmed as a read is. No answer was wrong. | `group.TestALeaseAnswersNoRefusal` |
| A node outlived a failed sync, if that was of a snapshot or of the note that begins a log file | torture | Only the log's own syncs counted. Those files are written anew each time, so nothing was lost. | `disk.TestEveryFailedCallIsReported` |
| A power failure took a node's whole data directory † | simulator, 2 of 10,000 seeds | Only the process that made the directory synced its parent. If it died just before, the next took that for done. | `TestKilledAtEveryStepOfMakingItsDirectory` |
| An acknowledged write was lost when a disk was rolled back just after a voter had been removed † | review, then reproduced | One voter came or went without joint consensus. An entry committed by three of the old five could be missed by three witnesses of the new four. | `TestRollbackJustAfterAVoterWasRemoved` |
| During a split, go-redis applied a pipeline out of order, with no error | an independent audit | For a few commits, a cut-off node named another voter for each command, and the client resent them apart. | `TestSmallSideSendsAWholePipelineToOneNode` |
| A pipelined read overtook an earlier write | review, then reproduced | A write that the Raft library refused for lack of room had already replaced the earlier one as what the read waits for. | `TestPipelineWithARefusedWriteInTheMiddle` |
| The checker passed some bad histories in Jepsen's formats | audit | Its reader skipped a client that was not a number, took `"1"` for `1`, did not compare an `:ok` with its `:invoke`, and accepted a last line that might be cut short. | `check.TestABadJepsenHistoryDoesNotPassByItsSpelling` |
| A restore that stopped part of the way left a cluster that served, in which sold seats looked free | an independent review | Only the documents kept clients away. Groups are now closed, in their own logs, until all of the backup is in. | `backups.TestARestoreThatStopsServesNothingAndResumes` |
| A restore overwrote a client's write, and two restores at once mixed their backups | following up the last | It read that the groups were empty, and wrote later. | `backups.TestAWriteJustBeforeTheClosingIsNotOverwritten`, `backups.TestOfTwoBackupsAtOnceOneIsRestored`, `backups.TestALateRestoreUndoesNothing` |
| A backup taken during a restore lacked keys, and passed for sound | the same | Nothing in a group said that it was incomplete. | `backups.TestABackupThatARestoreOvertakesFails`, `backup.TestAHalfRestoredGroupIsNoBackup` |
| A node skipped a kind of write that only a later version knew, and went on with different data | an independent review | It took the write for a malformed one, which every replica skips alike. | `kv.TestAnEffectOfALaterVersionStopsTheReplica`, `members.TestARestoreOfALaterVersionStopsNoNode` |
| `PEXPIREAT k t GT` sometimes said 1 for an unchanged `t` | the same | Two clocks were rounded apart, so one Unix time had two log times. | `command.TestOneUnixTimeIsOneExpiry` |
| A manifest with too few groups restored part of a backup, and one with -1 made `restore --verify` panic | an independent review | A manifest that matched its checksum was believed. | `backup.TestAManifestMustAgreeWithTheFiles` |
| A bad Jepsen history was valid with `--clock-error 1us`, and `--unknown-within` did nothing there | an independent review | Its time was an event's place in the file, whatever the flags. | `check.TestAFlagAboutTimeUsesJepsensTimesOrIsRefused` |
| A correct store was invalid when its recorder died, and `--follow` did not wait for a file | an independent review | The end of the input was taken to mean that nothing was in flight. | `check.TestAStreamThatStopsIsNotBlamedForWhatWasInFlight`, `check.TestAFileIsFollowedAsItGrows` |
| Explanations said false things: a lost increment was "applied twice", and garbage a "stale read" | an independent review | They were guessed from a few operations around the core. | `check.TestNoPlantedFaultIsMisnamed`, `check.TestExplanationsThatWereOnceFalse` |
| In a stream, a write of two keys "came before itself" | an independent review | Each key remembered its own part of it, and a core took those for two operations. | `check.TestACommittedWriteOfTwoKeysIsStillOneOperation` |
| A `Recorder` could hide a lost write | an independent review | It took any error for no answer, "not found" included. | `check.TestARecorderDoesNotTakeAnAnswerForNone` |
| The checker passed bad histories that it had misread | an independent review | It ignored a field that it did not know, or that meant nothing where it stood, and let a repeated one overwrite the first. So `expect` with no `if`, or a misspelt `if`, made a write unconditional. | `check.TestALineThatCouldBeMisreadIsRefused`, `check.TestAnOpInMemoryIsHeldToTheSameRules` |
| It misread Jepsen's histories, both ways | an independent review | It ignored `:key`, took a client with a name for the nemesis, trusted the order of a shuffled file, and took `a` for `"a"`. | `check.TestABadJepsenHistoryDoesNotPassByItsSpelling` |
| It called a good history invalid when a counter came near its overflow | an independent review | In a window of the history, 0 stood for every number that the counter could start from. Nothing verified "invalid". | `check.TestHistoriesThatOnceGotNoVerdictOrAWrongOne`, `check.TestAnInvalidThatIsNotConfirmedIsInconclusive` |
| It called a good history invalid when keys did not start absent | an independent review | There was no way to say what they start with. | `check.TestTranscripts/registers`, `check.TestAgreesWithPorcupine` |
| A stream was inconclusive when a party expired after one of its seats had left it | random histories, at the 35,300th | The replayer asked about that seat, which was no longer in the window. | `check.TestAPartyExpiresAfterOneOfItsSeatsHasLeftIt` |
| A key that was both incremented and appended to could be inconclusive | random histories, at the 49,512th | An append whose result nobody read was taken to leave no number. | `check.TestTranscripts/registers` |
| A counterexample could name too few keys to be a proof | the second search | An operation that contradicted itself on one key was held against its other keys. | `check.TestAgreesWithPorcupine` |
| An acknowledged write was lost, with one rolled-back disk and a wipe or a move back | an independent review | A node heard under a new Raft id excused its old id from the count of witnesses, in a configuration that could be out of date. No rule relates two ids any more. | `TestRollbackWhileAGroupMovesBack`, `TestRollbackAfterAMoveAndAWipe` |
| A write was lost when a node got its former directory back | the same | By that same rule, the old id passed for the successor of the new. | `TestFormerDirectoryReturns` |
| With leases, a read was stale though no clock was wrong † | the same | A candidate's own pre-vote waited for its disk, and then reached the library by another way than everyone else's, past the check of its promise. | `TestOwnPreVoteDoesNotBreakAPromise` |
| A rollback that the witness could see passed for one that it could not, and a second lost a write | a review of the new rules | It compared batch numbers, which do not order two histories of one directory. | `TestWitnessExposesARestoreOfALaterBackup` |
| A write was lost in a group that had shrunk to one node and grown again | the same | A suspect was taken at its word wherever it was the only voter. The model found two more ways after the first fix. | `TestRollbackAcrossAGroupOfOne`, `TestSuspectThatLearnsThatItIsAloneStaysOne` |
| Vouching that a disk was not rolled back also cleared replicas known to be damaged, and a write was lost | a second review | One word covered both standings. Amnesia now takes `--force`. | `TestVouchingLeavesKnownDamageAlone` |
| Two neighbouring frames, damaged one after the other, passed for one | the same | After skipping a frame, the next summary named the one before the gap. | `TestTwoFramesDamagedInTurn` |
| A dead node's last gossip ended a move that had not happened, and a voter was told to delete its directory | an independent review | A report named the group's nodes, and not which move had put it there. Moves now have epochs. | `controller.TestADeadNodesReportDoesNotEndAMove`, `members.TestDeadLeadersReportRemovesNoNodeThatIsNeeded` |
| `node remove` could say that a node was removed while it still held its replicas | following up the last | A node that had not heard of its joining did not list it, and that passed for its having left. | `admin.TestRemoveDoesNotTakeAnOldMapForTheEnd` |
| A member that had lost its record could be told that the cluster had no such node, and to use an empty directory | the same | Any node answered, from however old a map. | `cluster.TestADirectoryWithDataNeverJoinsAsNew` |
| An old witness condemned a newer, healthy disk, and every node advised deleting its only copy | the same | Any log that lacked the witness's frame was taken for older. A witness now only changes what a replica's word counts for, and moves no file. | `TestAnOldWitnessCondemnsNothing` |
| An acknowledged write was lost when one backup was started twice, and then a later one | an independent review | Both starts wrote the same frame, so the witness of one history vouched for the other. | `TestTheWitnessDoesNotVouchForAnAbandonedHistory`, `TestARepeatedStartExcusesNoRollback`, `TestADirectoryWithNoReplicasForksUniquelyToo` |
| A replica that was out of sight at one start escaped its doubt, and a write was lost † | an independent review | The doubt was written for each replica that the start could see. | `TestADoubtReachesAReplicaThatWasOutOfSight` |
| The witness vouched for a frame that did not follow the one it named † | the same | The last frame but one was trusted across a gap. | `TestTheWitnessDoesNotVouchAcrossAGap` |
| Two machines' witnesses could both vouch for one log | the model of the witness | A witness took the first frame of another machine's run for one that it had missed. | `disk.TestAWitnessDoesNotAdoptAnotherMachinesFrame` |
| A rollback that the witness could see passed for one that it could not, given a newer `starts` file | the same | Nothing tied that file to the log beside it. | `disk.TestANewerStartsFileExcusesNoRollback` |
| A node that started without one of its files wrote over what might be the only copy † | an independent review | The log did not know where it began or ended, and a replica that took a lost one's place wrote its base at once. | `TestASoleNodeWaitsForAMissingFile`, `TestAFileThatIsPutBackHelps` |
| The Go client, the README and every example could sell a seat twice | an independent review | `Confirm` kept the hold's value, so an `Extend` that came late made the sale expire, and `Release` freed it. The load booked by other commands, so no test ran these under faults. | `clients.TestBooking`, `tortured.TestTheAuditCatchesASaleThatIsTheSameValueAsItsHold` |
| A late step of one booking could release or sell the same buyer's next | following up the last | The value was only her name. Each hold now has a random id. | `clients.TestBooking` |
| A late `Extend` could cut a hold short, and a party could name one seat twice | the same | Each call took a length and seats of its own. They now come from the `Hold`. | `clients.TestBooking` |
| A `Confirm` that was repeated could say *not done* of a seat that was sold | the same | The error spoke for the last call alone. | `clients.TestBooking` |
| `Expire` with a very long time deleted the key, and a `Hold` for 0 never ended | an independent review | The Go client overflowed as it rounded the time up; and 0 meant for ever. | `clients.TestNoLengthOfTimeOverflows`, `clients.TestBooking` |
| A backup took groups from two clusters, succeeded, and verified | an independent review | It asked whichever node had the address, and no file said which cluster it was of. | `backups.TestABackupIsOfOneCluster` |

## Outages and stalls

| Bug | Found by | Cause | Regression test |
|---|---|---|---|
| A store that had lost `identity` could not be put back, if `member` had been lost too: the node ended, saying that it was another's | following up a review | `member` had the number under which it had joined again, and counted for more than `identity`. | `names.TestDirectoriesThatForgotWhoTheyAreLoseNothing` |
| A node that came back at a new address was turned away until it was missed at the old one | an independent review | Gossip takes 3.5 s to miss a silent machine, and its word passed for proof of a copy. | `names.TestANodeAtANewAddressIsNotTakenForACopy` |
| A client that abandoned connections as fast as it could left another unanswered for seconds and then closed, and locked new ones out | an independent review | One that had been reset still had its go. They piled up, each with a share, until the buffers and the connections ran out. | `front.TestAConnectionThatWasResetRunsNothing`, `front.TestNewcomersWhoPileUpLeaveOthersAPart`, `front.TestOneClientCannotTakeTheLastConnections` |
| Beside 500 wide readers, a client fell seconds behind, and its replies were refused | the same | Time and memory were shared by connection, and a read was not charged for its keys. | `front.TestAClientHasOneShareHoweverManyItsConnections`, `front.TestAClientsUnreadRepliesLeaveAnotherRoomForTheLargest`, `front.TestAWideReadIsChargedForItsKeys` |
| Large writes for a stalled group held up other groups' for 2 s | the same | One group could fill their window. | `front.TestLargeWritesForAStalledGroupHoldUpNoOther` |
| One bad block on each of three nodes stopped up to 47 groups | an independent review | A disk loses 4 KiB at a time, which often held two frames, and that costs a node every group. | `disk.TestABadBlockCostsOneFrame` |
| A leader resigned for the jam that its own snapshot made, for ever † | an independent review | The snapshot then arrived in a finished term, and was dropped. | `TestASnapshotOutlastsTheJamThatItMakes`, `peer.TestBulkFillsTheLinkButNotItsBuffer` |
| A leader that had just been cleared never committed again, with a bare majority † | an independent review, and the model | Its own acknowledgement stayed a suspect's. | `TestALeaderThatIsClearedAcknowledgesItsEntriesAgain` |
| Vouching for a leader that was handing over ended its process | an independent review | It proposed an entry, which the library refused. | `TestVouchingForALeaderThatIsHandingOver` |
| A node in a crash loop stopped three sound ones that waited for a snapshot | the same | The same. | `TestASnapshotOutlastsASuspectInACrashLoop` |
| A frozen leader's late appends ended every campaign | the same | They were taken, since a frame might be late only for its size. | `TestAFrozenLeadersAppendsEndNoCampaign` |
| A group that shrank just after two disks were wiped stopped for good | simulator, 1 of 12,000 seeds | A new leader took followers that it had never heard for live, and removed a voter that was needed. | `consensus.TestANewLeaderCountsOnNobodyThatItHasNotHeard` |
| Two reboots in a row stopped a group of three until an operator came, with no disk lost | simulator | The second node waited for a report from the Raft id that the first had just given up. | `TestRebootWhileAnotherNodeIsRejoining` |
| A group never elected a leader again | simulator, on the first fix for the row above | The floor came from a learner's log, which no voter could reach and a learner cannot lead. | the same |
| A restart brought back voters that were gone, and with them a majority that could not be had † | simulator | The commit index was written only beside new entries, so an idle group forgot that a change of members had ended. | `TestRestartJustAfterAChangeKeepsItsNewMembers` |
| A move never ended † | simulator | Nodes that a group had already left counted as unreachable peers, so every member thought itself unfit to take over. | `TestMoveEndsThoughMostFormerMembersHaveGone` |
| A group moved back onto a node whose removal had ended, and one more lost disk then stopped it † | simulator, 1 of 73,000 seeds | A new leader followed a map older than the move. Each change of members now records the map that it follows. | `TestLeaderWithAnOldMapDoesNotMoveTheGroupBack` |
| A damaged snapshot was reported again at each start | the same | The replica was left out, but not dropped from the log. Now it stays on purpose, until it is replaced. | `TestReplicaWithADamagedSnapshotIsGivenUpOnceItIsReplaced` |
| An idle group stayed in a joint configuration | review, then reproduced | The library drops its proposal to leave one during a hand-over, and tries again only after the next entry. | `TestIdleGroupFinishesAChangeAfterAFailedHandOver` |
| With leases, a majority went over 5 s without a leader † | simulator, 2 of 50,000 seeds | Each question from the dead leader that straggled in renewed a follower's promise not to vote. | `TestStragglersFromADeadLeaderDoNotHoldUpTheElection/leased` |
| So it could without leases † | simulator, with the limit lowered to 3.5 s | Each heartbeat that straggled in made a follower loyal for another timeout. | `…/confirmed` |
| A node that kept rebooting held up the others' election for seconds | the same | Each start raised a fence, which ended the election in progress. | `TestRebootedNodeLeavesASoundMajorityToItsElection` |
| A read was answered after its 2 s deadline † | simulator | Only the head of a queue was checked, but reads that had waited behind a write joined it out of order. | `TestReadBehindAWriteIsAnsweredByItsDeadline` |
| A leader with a slow disk led on for more than 5 s | torture, once in 29 runs at the peak | It twice chose the same successor, whose links came and went, and rested 2.6 s after each try. It now chooses among nodes that have been fit for a while. | `TestLeaderWithABadDiskDoesNotKeepChoosingAFlappingNode` |
| After a restart of all five at the peak, a majority took up to 6 s to serve † | torture, held to 8 cores; nearly so on five machines | Each node replayed a log of twice its state's size, on one core. | `TestAQuietDiskKeepsTheLogShort`, `TestTheLogIsReplayedAsTheDiskIsRead` |
| With two nodes out on a slow network, an election could take 2.5 s † | simulator, timing 1,000 elections | Two that stood within a round trip gave each other a pre-vote, and split a bare majority. | `TestRivalsOnASlowNetworkDoNotSplitTheVote` |
| On a slow network that was split one way or in part, an election could take over 5 s † | review, then reproduced | The cure for split votes had a candidate withdraw even for a rival that could reach no majority, and kept asking. | `TestNobodyWithdrawsForARivalThatCannotWin` |
| Followers ignored every candidate for 600 ms after their leader had stepped down † | torture's logs | They waited out its silence, though it was itself asking for votes. | `TestFollowersGiveUpALeaderThatStandsAgain` |
| During a split of 1,000 nodes, one Go client in twenty timed out on groups that were serving | 100 machines | One answer from the small side left it asking only nodes on that side for routes. | `dispatch.TestOneAnswerDoesNotHideTheNodesThatServe` |
| During a split, go-redis stayed on the small side until it ended, and rueidis for 7 s | following up the last, on 15 processes | That side answered `CLUSTERDOWN`, on which go-redis keeps its routes, and named only itself as leader. | `slow.TestClientsFindTheMajorityThroughTheSmallSide`, `view.TestViewNamesTheBestLiveLeader` |
| Moving a leader could take dozens of elections | slow requests on 50 machines; then the simulator | The successor still had the old map, and handed the group back. | `TestALeadershipIsNotHandedBackOnAnOldMap` |
| Near a cluster's limit, requests timed out as groups were passed from node to node | 100 machines, at 15M a second | A node short of CPU gave all its groups away at once, and swamped the next. | `TestLeaderShortOfCPUGivesGroupsAwayOneAtATime` |
| A healthy node led nothing for over a minute | torture, in an independent audit | Catching up counted as being short of CPU, and each relapse doubled its rest. | `TestNodeThatWasBusyWhileItLedNothingNeedsNoRest` |
| A cut-off node could send a client to the same silent node for ever | an independent audit, in the simulator | It named the nodes beyond its reach in turn by the clock, which could fall in step with the client's timeout. | `TestSmallSideDoesNotKeepNamingASilentNode` |
| A group of three needed an operator after two reboots during a move, though no disk was lost | simulator, 1 of 100,000 seeds | The first node deleted its data when its new id was dropped, while its old one was still a voter. Only it could have shown that the old one was gone for good. | `TestNodeKeepsAGroupWhileItIsAVoter` |
| A group stalled for good when its leader lost its disk just after a move | review, then reproduced | The node that had left deleted its replica on the leader's word, while the followers, not having heard of the commit, still needed it. | `TestNodeKeepsAGroupUntilTheFollowersKnowThatItHasLeft` |
| A node sent frames to itself † | simulator | A rejoined replica addressed its own former id while both were members. | `TestRejoinedReplicaLeadsWhileItsOldIDIsAVoter` |
| A majority took 5.46 s to serve after a restarted node changed sides | an independent audit | As far as the logs tell, the three could not link up. A node gave up on a dial after 1 s, and broke off a working stream every second until it heard back; over a slow path the two directions were seldom up together. | `peer.TestASlowPathIsNotGivenUpOn` |
| A node whose disk hung would have run out of memory | review | Leaders gave up on each snapshot after 10 s and sent another, and every one stayed in memory, waiting for the disk. | `peer.TestBodiesDoNotPileUpBehindAHungDisk` |
| A group stalled for good when its leader and a removed node were both lost just after a move † | simulator, 1 of 4,000 seeds | The move counted as over once the leader had applied it, but followers that had not heard of the commit still needed the old members. Sending fewer appends had widened that window. | `TestMoveIsOverOnlyOnceFollowersKnowIt` |
| Every node said that it was ready, and yet stopping two stopped a group | `founding.TestNewMachineTakesOverAName`, now and then | A rejoined node was ready once it voted. But in the joint configuration its dead former id still counted as a third failure. | `cluster.TestNotReadyWhileTheOldVotersStillCount` |
| A short pipeline could make all five replicas hold gigabytes, whatever the memory limit | review | Each `SET … NX GET` with a token copied a 1 MiB value into a retry record, and thousands fit in one log entry. | `command.TestRetryRecordsShareALargeValueUntilTheLastGoes` |
| A longer pipeline still could | an independent review | The cure had bounded one entry's copies, and there can be many entries. | `command.TestRetryRecordsShareALargeValueUntilTheLastGoes` |
| 8,000 changes of one expiry stalled every group for seconds, and again at each start | an independent review | Each copied the key's 1 MiB value twice. So did a small key that came and went beside it. | `command.TestNoShortRequestCopiesALargeValue` |
| One polite client took a node with 0.3 MB of data to 2 GB | an independent review | Recycled calls kept their large replies: the test for one came after its size had been zeroed. | `front.TestRecycledCallsKeepNoLargeReplies` |
| A user who could only read took a node to gigabytes | an independent review | Each event loop had its own allowance, and each reply was copied three times. | `memory.TestHostileClientsTakeNoNodePastItsMemory` |
| With no password, half-sent TLS hellos took a node past its memory, and blank lines took others' p99 over a second | an independent review | Strangers were counted, but not what they held, and they ran on the loops, which charged only for commands. | `strangers.TestStrangersTakeNoMemoryLeadershipOrMetrics`, `front.TestOnlyWhatFollowsALoginReachesALoop` |
| 16 connections to `/readyz` caused elections, and four that did not read held `/metrics` at 503 | the same | Nothing bounded the HTTP port's time, and a scrape kept one of four places while it waited for its client. | `strangers.TestStrangersTakeNoMemoryLeadershipOrMetrics` |
| Over 8,192 TLS clients that reconnected at once could keep each other out | measuring the last two | Each arrival closed the oldest handshake, which was the nearest to done. | `lobby.TestWhoIsEvicted`, `lobby.TestARushOfImpatientGuestsEnds` |
| Silent strangers took every descriptor, which stopped writes and caused elections | an independent review | A new descriptor's number was taken for a count of those open, and each eviction freed a low one. | `strangers.TestAttackers`, `front.TestFloodOfIdleConnectionsLocksNobodyOut`, `lobby.TestGuestsLeaveTheLastDescriptors` |
| Strangers had users' open HTTP connections closed, and failed their scrapes | the same | Victims were sampled by count but ranked by bytes, and users shared the strangers' room. | `lobby.TestTheHeaviestAreEvictedHoweverFewTheyAre`, `lobby.TestUsersHaveARoomOfTheirOwn` |
| An honest newcomer from the address of a young flood was closed | a test that had been weakened, and was restored | Unless someone had been slow for 500 ms, the newest guest was evicted. | `strangers.TestAttackers` |
| One address that only connected and reset kept other addresses out | the same | Accepting was paced for all ports and addresses together, so it filled the kernel's queues. | `tcp.TestAnAddressThatKeepsComingIsIgnoredForAWhile` |
| A backup took a node past the documented rule for memory | an independent review | Nothing told the collector of the rule. | `memory.TestMemoryStaysBoundedThroughABackupAndCatchingUp` |
| One `MDELIFEQ` could compare 4 GB on every replica | review | It may name one large value thousands of times. | `front.TestOneValueIsNotComparedThousandsOfTimes` |
| Deletes with tokens could grow a full node without limit | review | They add no key, but each adds a retry record. | `group.TestAFullNodeKeepsOnlySoManyRetryRecords` |
| The first reply to a token escaped the limits on replies | `strangers.BenchmarkBystander` | It was built without its budget, so that the record would be whole. | `command.TestBudgetChangesOnlyTheReply` |
| At the memory limit, a repeat of an applied write got `OOM` and not its first reply | an independent audit | The limit was checked before the retry records. | `memory.TestMemoryLimit` |
| A restore stopped at the memory limit, though its data fitted | an independent review | Each length of hold took a command with a token, and so a retry record. | `backups.TestARestoreNeedsNoMoreMemoryThanItsData` |
| Large values ran at a tenth of their speed on an idle cluster, and that wait was in no metric | an independent review | Heavy work was rationed by the clock. | `front.TestAWaitCountsFromArrival`; [the journal](sharing.md) has the speeds |
| A loop could sleep through its input until the next packet or tick | a test that hung | Opening the gate made no edge if the set was still on its ready list. | `poll.TestNothingThatComesAsTheLoopParksIsMissed` |
| One client that sent a byte in each TLS record held the loop for 300 ms at a time | an independent review | A go read all the records that had come, and parsed the unfinished command again for each. | `front.TestSmallRecordsDoNotLengthenATurn` |
| A client that kept reconnecting went ahead of every open connection | an independent review | Each newcomer started at the least charge, which then never rose. | `front.TestReconnectingDoesNotStarveOthers` |
| On a slow network, most requests were refused as overload | torture | A connection could have only 2,048 commands unanswered, and the Go client gave up on a node 150 ms behind. | `dispatch.TestNothingButOverloadIsRefused` |
| The Go client refused a bulk load that was merely deep | reading its rule | It took a long backlog for overload, though that did not grow. | `dispatch.TestNothingButOverloadIsRefused` |
| Requests for a stalled group held up other groups', and a crowd of small calls starved a larger one | an independent review | They all waited for room in one window. | `front.TestAStalledGroupHoldsUpNoOther`, `front.TestACrowdOfSmallCallsShutsNobodyOut` |
| A new connection waited 4 s behind 40,000 light ones | the same | It started a whole go behind them, and theirs are short. | `front.TestANewcomerWaitsAboutOneRound` |
| A rush of honest clients from afar kept each other out | the same | They waited for the network and not in line, so the oldest was evicted. | `lobby.TestARushFromAfarGetsSomeIn` |
| Four nodes of five committed nothing, when one had just been amnesiac | the same | The leader went on ignoring it until a round that nobody could confirm. | `TestFourOfFiveServeThoughOneWasAnAmnesiacAMomentAgo` |
| An idle leader of three amnesiacs stayed, so nobody asked for an operator | the same | It had nothing to commit, and so never counted as stalled. | `TestAnIdleLeaderOfThreeAmnesiacsGivesWay` |
| A rebooted node gave up its vote before it had another, so two more failures stopped a group, and vouching did nothing | an independent review | It took a new Raft id. A disk with data now keeps its id. | `TestVouchingHelpsANodeThatWasCatchingUp`, `TestTwoRebootedNodesWereCatchingUp` |
| A group never elected a leader, after a power failure or the loss of a minority during a move † | the same | The only log that could win was on a replica that did not think itself a voter, and only a leader could have told it. | `TestLongestLogIsOnAVoterThatThinksItIsALearner`, `TestDepartingNodeHasTheLongestLog` |
| Four healthy nodes committed nothing, when two had rebooted and the fifth's disk hung | the same | The leader counted the fifth, which answered heartbeats, and never began a term in which the two would count. | `TestSickDiskDoesNotKeepSuspectsFromCounting` |
| In a partial split, a leader that could commit nothing kept a healthy majority from electing another | simulator, once faults were made to last | The same: a follower with a hung disk made up its majority. | `TestLeaderThatLeansOnAHungDiskMakesWay` |
| An idle group let no node rejoin | an independent review | Its leader waited to apply a change of members at an index that had been cut from its log. | `TestLeaderWhoseLogWasCutStillChangesMembers` |
| One flipped bit on each of three nodes stopped every group | the same | Any damage to the log cost a node its whole store. | `TestADamagedFrameCostsOnlyItsOwnGroups` |
| A damaged store on a full disk ended the process, and what was set aside was never deleted | the same | Only a running node waited for room. | `disks.TestADamagedFullDiskWaitsForRoomAndIsTidied` |
| A sole node refused to start over damage that it had healed | the same | Any gap in its log was an error, whether or not it cost a group. | `disk.TestASoleNodeStartsOverDamageThatItHasHealed` |
| A bad sector kept a node down | the same | An error from a read was not taken for damage. | `disk.TestABadSectorCostsWhatWasInItAndDestroysNothing` |
| A disk that had been slow was never sent a snapshot again | a second review | It counted as stopped until its next sync, and had nothing to sync. | `TestCuredDiskIsSentSnapshots` |
| A leader with some links jammed and others cut kept a healthy majority unserved | the same | It went by the middle of its links, not by those that make a quorum. | `TestHalfCongestedLeader` |
| Followers stayed loyal to a leader that had stepped down, or died | simulator, 11 of 25,000 seeds | Its old heartbeats went on arriving from a congested queue. | `TestLeaderThatStepsDownLeavesNoQueueBehind` |
| A leader with bad links resigned, and was elected again | simulator, 2 of 100,000 seeds | Its wait for fitter nodes was over before they knew that it had gone. | `TestAnUnfitRivalIsHeardOnlyOnceTheOthersHaveHadTheirTurn` |
| A leader with lossy links neither committed nor gave way | simulator, 1 of 100,000 seeds | It waited for a successor to have the whole log. | `leading.TestAStalledLeaderResignsOnlyForARival` |
| With leases, a leader that never served put off the next election | simulator, 1 of 100,000 seeds | It went on collecting promises. | `TestALeaderThatHasCommittedNothingAsksForNoPromises` |
| After a power cut, a leader waited for ever for a full disk | simulator, 1 of 30,000 seeds | The disk looked well, so the leader did not resign for a node that would have counted in the next term. | `TestAStalledLeaderMakesWayForALatecomer` |
| When all links slowed at once, the next election took 5.9 s | the audit | All five nodes avoided leading, and so stood out of order. | `leading.TestOnlyAMinorityRests` |
| Followers stayed loyal to a congested leader that had frozen, or had resigned | simulator, 2 of 61,000 seeds | Only the leader could throw its queue away. | `TestFollowersLeaveAFrozenLeadersQueue` |
| A slow leader with the only whole log resigned again and again | an independent review | It took the wait for its own snapshots for a stall. | `TestAStrainedLeaderFinishesItsSnapshots` |
| A follower behind a thin link never caught up | an independent review | It dropped frames that were late only for their size. | `TestAFollowerBehindAThinLinkTakesALargeEntry` |
| A replaced machine woke, and its successor exited | the audit | The successor said that it was ready before the map had its address. | `disks.TestAReplacedNodeThatWakesExits` |
| Groups were handed again and again to a node that could not win | a second review | It counted a peer with a hung disk towards its majority. | `TestNoHandOverToANodeThatCannotWin` |
| A leader very short of CPU kept its groups | the same | It counted its waits in its own slow ticks. | `TestStarvedLeaderThatHearsNobody`, `TestVeryStarvedLeaderGivesWay` |
| One hung disk stopped three healthy nodes for over 90 s † | an independent review | It kept both of each leader's snapshot slots, from a follower that needed one. | `TestHungDiskDoesNotKeepSnapshotsFromAHealthyNode`, `tortured.TestAHungDiskBesideALaggingNode` |
| A leader behind a congested uplink kept its groups, unserved, for 20 s † | the same | A link counted as good for as long as anything arrived, however late. | `TestLeaderWithACongestedUplinkGivesWay` |
| A node with many uncommitted entries wrote them again for ever † | the same | What a checkpoint wrote counted as reason for the next. | `TestNodeWithNoInputStopsWriting` |
| A replaced machine woke while its successor was restarted, and no group served though three sound voters were up, or the successor exited | an independent review | Both were one node, and the first to find the other's address silent took it. Each directory is now a node. | `names.TestTheOldMachineWakesFirst` |
| A replaced machine never exited if its successor had its host name | the same | Nodes under one name were told apart by their addresses. | `names.TestTheOldMachineExitsThoughItsAddressIsTaken` |
| A machine that had been replaced under its name woke up, and a fifth of the groups were out for 45 s | the same | Each of the two kept telling the cluster that the name was at its own address. | `disks.TestAReplacedNodeThatWakesExits` |
| A node with a hung disk kept a healthy one from rejoining | the same | A group had one seat for a learner. | `TestSickNodeDoesNotKeepOthersOut` |
| With full disks, or in a group of two, every signal said that all was well, and the documented rolling restart stopped all writes | an independent review | Each signal counted the nodes that were up, and the procedure never asked whether a node could be spared. | `tools.TestSignalsShowFullDisksInAnIdleCluster`, `tools.TestSignalsShowThatOneOrTwoNodesHaveNoneToSpare`, `tools.TestTheDocumentedRollingRestartNeverStopsAGroup` |
| A group stalled for good though the operator had vouched for a majority † | simulator, 3 of 30,000 seeds | Its leader had acknowledged its own first entry as a suspect, and nothing asked it again. | `TestVouchingHelpsALeaderThatHasYetToCommit` |
| A group waited for an operator's word, and no node said so † | simulator, 3 of 15,000 seeds | A leader with no quorum in any term stayed, and a replica that has a leader says only that it is catching up. | `TestSuspectBesideAnAmnesiacAsksToBeVouchedFor` |
| With one node of three down and one clock a minute slow, every token was refused † | an independent review | Tokens went by the time that a majority had reached, and a node that was never heard counted as the slowest. The simulator took a refused token for service. | `TestAMinorityOfWrongClocksStopsNoToken`, `tools.TestTokensRunWithOneNodeDownAndOneClockSlow` |
| After all clocks were two hours ahead for 2 s, a group refused tokens for two hours, a restore spread that to every group, and the signals stayed green † | the same | One watermark stood for all that was forgotten, so it covered the time that had been skipped. | `TestTokensRunAgainAsSoonAsALeapIsOver`, `tools.TestALeapOfAllClocksIsShownAndNoRestoreSpreadsIt` |
| With two nodes dead, a write that needed a second on the link to a third stopped its group † | an independent review | The leader stepped down, or dialled again, before the frame had crossed, and threw it away. | `TestAWriteThatNeedsSecondsOnANeededLinkGetsThrough` |
| A wrong MTU caused 249 elections in 40 s; a leader kept its groups at 30% loss, or with a lower memory limit | the same | Each rule for giving way knew one cause, and a node that was deposed did not rest. | `TestAFaultThatLastsCostsTwoSeconds` |
| A leader with lossy or congested links, or beside a full disk, took a group past 5 s | simulator, about 1 of 60,000 seeds | It waited for a cause that it knew, or was elected again. | `TestAMajorityServesBesideASickLeader` |
| When all disks slowed at once, 12 groups held 171 elections | that scenario | Each node saw its own disk slow down first. | `TestAnEvenClusterChangesNoLeaders` |
| In a cell of six with two dead, a frozen or half-cut leader kept a majority unserved for 11 to 19 s; so did a stalled leader that was sending a snapshot | an independent review | The measure asked what the cell could do without, and not the group; and any deaf follower put off the check of the quorum. | `internal/lab/sim/leading_test.go` |
| Reads alone took a node past its memory bound | an independent review | Small replies that waited behind an unread one were counted nowhere. | `front.TestSmallRepliesBehindAStallAreBounded` |
| The Go client refused 40% of calls for ever, on a network that had slowed gradually | the same | Refusals renewed their own limit. | `client/overload_test.go` |
| After all five machines lost power, on disks of 125 MiB a second, service took 5.7 s | an independent check on five machines | To write fewer bytes, snapshots had been made rarer, and a start read 600 MiB. | `engine.TestAtThePeakTheLogIsShorterThanTheState` |
| The Go client stopped refusing when a node's capacity collapsed; and from 200 ms away it let an overloaded node do under half of what it could | a model of one link | It inferred the distance from calls that had queued, and left it out of the limit. | `dispatch.TestOverloadIsStillRefusedWhenCapacityCollapses`, `dispatch.TestOverloadIsRefusedFromFarAway` |
| After an overload, the Go client refused batches for ever, if a few other calls kept the link busy | an independent review | Only an empty link counted as caught up, and each batch's refusals renewed a limit that followed from the last. | `dispatch.TestALimitEndsThoughTheLinkIsNeverIdle` |
| On slow disks, 8,000 connections with one write each left another client's connection one call at a time | the same | The call that every connection may have overfilled the window. | `front.TestACrowdOfSingleCallsLeavesOtherClientsAPipeline` |
| The Go client refused callers who were catching up after a pause of their own process | `tappet bench`, stopped for 2.5 s | Their backlog grew as an overload's does. | `dispatch.TestNothingButOverloadIsRefused` |
| With two idle disks hung, `/ok-to-stop` let a third node go † | an independent review | Nothing tried a disk that had nothing to write. | `TestIdleNodesNoticeThatTheirDisksHang` |
| In a cell of six with two nodes dead, followers stayed loyal to a frozen leader's queue for 18 s | the same | They asked whether the cell could do without it, not the group. | `TestFollowersLeaveAFrozenLeadersQueueThoughTheirCellHasNoMajority` |
| A leader whose frames were lost one way stopped its group for 10 s | the same | It took any follower that had stopped hearing it to be waiting for a large frame. | `TestALeaderThatIsNotHeardSoonStepsDown` |
| A leader kept a sound majority unserved for as long as it sent a snapshot | the same | Any snapshot excused a stall, though a rival had no need of its receiver. | `TestALeaderDoesNotWaitForASnapshotThatARivalWouldNotNeed` |
| With two nodes dead, a value of 150 KB on a link of 25 KB/s stopped its group for good | an independent review | The wait for a frame was guessed from its size, where the transport knew whether it was moving. | `TestALeaderWaitsForAFrameForAsLongAsItMoves`, `TestALeaderDoesNotWaitForAFrameThatHasCrossed` |
| When every sync took 300 ms, 12 groups held 288 elections in a minute | the same | A wait of 500 ms counted as an hour, so each node in turn had a rival. | `TestAnEvenClusterChangesNoLeaders` |
| A write that needed over 400 ms on most of its leader's links was never committed | an independent review | Followers heard only whole frames, and elected another meanwhile. | `TestAWriteThatIsSlowOnEveryLinkGetsThrough` |
| Ten groups that overloaded every link alike held 25 elections in 10 s | the same | Each node believed reports that had sat in the jam, and took a late heartbeat for none. A group's own queue counted against its leader. | `TestAnEvenlyOverloadedClusterChangesNoLeaders` |
| A leader that was out of memory kept refusing writes if a majority needed it | the same | A rival had to do without it, though a follower refuses nothing. | `TestALeaderThatIsOutOfMemoryGivesWayThoughItIsNeeded` |
| A leader that stepped down while its hand-over was stuck in a jam did not hang up | a planted bug's scenario | It took the loss for that hand-over's success. | `planted.TestPlantedBugsAreCaught/a_queue_left_behind` |
| A node whose syncs took 22 ms kept 8 of its 10 groups, while all links had up to 10 ms of delay | torture at the peak | The links' share of the wait hid the disk from the factor of three. Even with no delay, 12 groups needed over 4 s to go. | `TestASlowDiskIsNoticedHoweverFarApartTheNodesAre`, `leading.TestANodeIsSluggishOnlyBesideAMajorityThatCouldDoWithoutIt` |
| Over round trips of 550 ms, a disk of 20 ms stopped its node's groups for 4.3 s | an independent review | The fix for the row above had it resign, where only a hand-over was worth while. | `TestASlightlySlowDiskIsNoReasonToResign` |
| A leader with a thin downlink kept a sound majority unserved while its peers' large frames crossed † | the same | It waited for followers of whom it heard only parts, but took none of them for a rival. | `TestALeaderThatHearsOnlyPartsOfFramesGivesWay`, `TestALeaderDoesNotDoubtItsPeersLastReportsForEver`, `TestLeadersThatResignTogetherAreNotElectedAgain` |
| Three nodes of five stopped for over 30 s, if the other two went while large entries were crossing | an independent review | Leaders resigned for a majority that was gone. Elected again, each sent its entry once more for every heartbeat that had queued behind it. | `TestLeadersDoNotResignForAMajorityThatHasFallenSilent`, `TestALargeProbeIsNotRepeatedForEveryHeartbeat` |
| In a partial split, a leader with a thin downlink kept a sound majority unserved for 16 s | an independent review | The mend for the row above took nodes that were silent only to the leader for gone. | `TestALeaderThatHearsOnlyPartsGivesWayInAPartialSplit` |
| A node answered nobody while its standard error was blocked | torture, on a file system that was frozen for 4 s | The loop wrote its own lines, such as the one that says that its disk has stopped. | `disks.TestANodeThatCannotLogStillAnswers` |

## Others

| Bug | Found by | Cause | Regression test |
|---|---|---|---|
| `node remove` of a node that was being replaced removed its successor | an independent review | Two nodes bore the name, and it took the newer. | `names.TestRemovingANameThatTwoBearRemovesNeither` |
| A replaced directory at a new address waited for ever, in silence | the same | It would exit only once its successor was up. | `names.TestAReplacedDirectorySaysWhereItsPlaceIs` |
| Nodes that were wiped one after another refused `init` until they were restarted | the same | Those that a survivor had reached never asked whether it still was one. | `founding.TestInitIsRefusedUntilTheLastSurvivorIsWiped` |
| `--follow` could hang, and block its recorder | an independent review | It looked at `--max-lag` only between windows. | `check.TestTheLagIsKeptWithinAWindow`, `check.TestAHardWindowIsGivenUpAloudAndHoldsUpNobody` |
| With parties, following gave up after an outage, and did not say so | an independent review | A window was committed past the time of an old unanswered write that another was about to need. | `check.TestAnOldWriteMayComeBeforeWhatItsOtherKeyHasJustCommitted` |
| A live counterexample's lines were not those of the history that was kept | an independent review | The history was written a second time, in another order. | `tools.TestBenchFailsWhenASeatChangesBehindItsBack` |
| Two invalid histories were inconclusive, as the searches disagreed | an independent review | The first merged unanswered writes under the deadline of the earliest. The second took a refused increment for a count. | `check.TestTranscripts/registers` |
| The audit said of a correct store that a booking stood after others had its seats | torture | An owner's call was timed before the owner was chosen, and so could come before its booking. | `load.TestAnOwnersCallIsNotTimedBeforeItsBooking` |
| `bench` needed 11 GB for half an hour | an independent review | It kept every request. | `load.TestARunLetsGoOfWhatItHasCollected` |
| A certificate for `*.tappet.invalid`, from the cluster's authority, passed as a node's | an independent review | The node's name was checked as a host name is. | `security.TestOnlyNodesArePeers` |
| Builds that refused each other did not say why | the same | The reason was logged only for debugging. | `members.TestANodeSaysOnceWhyItRefusesAnotherBuild` |
| `tappet backup` of a node of an earlier version printed binary junk, and blamed a mix of two clusters | the same | It took the start of a file of format 1 for a cluster's name. | `backup.TestANodeOfAnEarlierVersionIsCalledThat` |
| A cluster's only node, without its `member` file, named no file and advised `tappet init` | the same | It spoke as an empty node does. | `disks.TestASoleNodeNamesItsMissingMemberFile` |
| A client with a password could not use a cluster without users | the same | `AUTH default x` was an error, where Redis says `OK`. | `front.TestWhatClientsSend` |
| A node ignored its container's CPU limit | the same | It counted its threads from the machine's cores. | `node.TestProcessorsHeedALimit`, `members.TestANodeHeedsItsCPULimit` |
| `tappet status` exited 0 when nothing served | the same | Only a restore changed its exit status. | `founding.TestThreeRebootedNodesWaitForAVouch`, `tools.TestStatusFailsAtTheMemoryLimit` |
| One node that was cut off silenced the alert for groups at risk | review | The alert takes the lowest count, and that node counted every group as stopped, and so none as at risk. | `monitor.TestMetricsRepeatWhatLeadersSay` |
| `INFO keyspace` was empty | the same | There was no such section. | `members.TestInfoCountsEachKeyOnce` |
| A write that waited 30 s in the Go client ended as unknown, though it had never run | an independent review | Its token was made when it was queued, and was too old when it was sent. | `clients.TestAWriteThatWaitsToBeSentStillRuns`, `dispatch.TestATokenIsRenewedOnlyIfNoCopyCanRun` |
| The examples failed after the README's own commands | the same | They gave up at a seat that was taken. | `clients.TestExamplesRunAfterTheReadmesCommands` |
| `tappet dev` said nothing when a node died | the same | It did not watch them. | `tools.TestDevLeavesNodesToWhoeverKillsThemAndResumes` |
| A replica that a heartbeat had shown to be amnesiac could, as leader, count itself among those it heard, and step down late | mutation testing | It noted its new incarnation while it was still sound, and a note only improves. | `consensus.TestAHeartbeatExposesWhatASoundReplicaHasForgotten` |
