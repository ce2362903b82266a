# What release 1.2.0 admitted, and what became of it

A model read the manual, the specification and the journal of `cba22a2e`, and listed 69 faults that they admitted without a bug's number. Another model later went through that list, with the code, the journal and the manual of the day.
It checked that each test named below exists, but **ran only those of B3780 and B3781**. The classes are model-labelled.

*Open* names an entry of [the README's known issues](../README.md#known-issues) or of [the manual's](../docs/known-issues.md). *Not settled* means that it is neither shown to be gone nor on those lists, though a page of the manual may describe it.
Each number has a page in [bugs/](bugs/).

## Lost data

| What was admitted | Now |
|---|---|
| A pop that cannot block commits after its client has given up. | Open: B2043, with B3017. The one job that Sidekiq 7 lost in a stall was never traced. |
| An item that is given back is dropped if its key has another type, or its user may not push. | Fixed for the type: B3016, `TestAnItemWhoseKeyHasGotAnotherTypeIsKeptAside`. Open for the user, in the README's table of what is left. |
| A planned restart ends a busy RQ worker, or loses the job that it has just taken. | Fixed: B3014 and B3027, `TestAJobThatIsUnderWayAtAStopCanStillBeFetched` and `TestADrainLastsUntilItsWorkerAsksForTheNextJob`. A job that outlasts the drain's 5 s can still end its worker, as on Redis. |
| A stall of a second gives a job queue an error at a plain address. | Fixed: B3029, `TestAJobQueueAtAPlainAddressOutlastsAStall`. Open if that node is itself cut off or frozen: B3280. |
| Undoing a deploy leaves out the keys that were made after `--at`. | Fixed: B3033, `TestEveryKeyThatChangedInTheWindowIsPutBackOrListed`. |
| `recover --archive` lists no torn write if group 0 was lost. | Fixed: B3039, `TestTornWritesAreListedThoughGroup0IsLost`. |
| `import --follow` ends well although a writer is left. | Fixed for a steady writer among several databases: B3075, `TestAKeyHasAWriterOnceItIsNamedMoreOftenThanItsExpiriesExplain`. Not settled for one that is idle just then, which the manual describes, or for a module's command. |
| An import takes evictions for deletions if the source hides its counts and resets them. With `--replace` it can delete a hold that was extended in the target. | Not settled. `--follow` refuses such a source, and a plain import does not. The pages of B1860 and B1800 are unchanged. |
| One node that cannot write to the archive's place holds up every cut. | Fixed: B3037, `TestOneNodeThatCanWriteKeepsTheArchiveGoing`. A time at which some group had stopped is still a gap, which a restore refuses. |
| `config archive off` drops the last writes with only a line in the log. | Fixed: B3036, `TestAnArchiveThatLacksWritesIsEndedOnlyByForce`. |
| A busy Celery 5.2 takes no more jobs after the proxy restarts, and one task had no result. | Not settled. The first happens on Valkey too, and the test still spares Celery that restart. The second was never traced. |
| A script's message for another slot is dropped if it is large or very late. | No bug. Its subscribers are closed, which is all that is promised of a message. |
| Nothing notices a cloned majority, a machine that is restored with its memory, or all disks rolled back. | No bug. [The guarantees](../docs/guarantees.md#what-is-impossible) exclude these, and say why. |

## Wrong answers, and writes that run twice

| What was admitted | Now |
|---|---|
| A write that is resent after its proxy was killed runs twice. | Open: B3024. |
| A write that is resent at a cluster address runs twice. | Open: B3025. |
| A resend that is outside the guard's limits runs twice. | Open in part: B1730, B1788 and B2362. Not settled for a timeout under 1 s, other bytes, another proxy or too long a patience, which only [the manual's page on clients](../docs/clients.md#how-long-it-waits) describes. |
| An item that is given back makes its deleted list again. | Fixed: B3023, `TestAnItemThatIsGivenBackUndoesNoLaterDeletion`. The rest is open in the README's table of what is left. |
| A change of the functions that fails halfway leaves old and new code running. | Fixed: B2040 and B3093, `TestAChangeWhoseAddressDiesIsFinishedOrNeverSeen`. |
| A restored second has a later write without an earlier one. | Fixed: B3045, `TestCutsKeepTheOrderOfAClientThatCarriesNoMark`. Not settled for a backup, whose groups still have different instants, as the manual says. |
| `restore --match` undoes a refund, or brings back part of a write. | Fixed for a refund just before it: B3043. One while it runs is listed, and is open in the README's table. Not settled for part of a write, and for real refunds between the two times. The manual describes both. |
| A flipped bit spreads by a snapshot, and the sound node is named. | Fixed: B3780, `TestACopyDoesNotOutvoteASoundReplica`. That the wrong value is served is open: B3781. |
| A replica that differs can still lead, or be the source of a recovery. | Open: B3781. |
| Fixed bugs are back until `upgrade finish`. | Not settled, and true of this release too. The changelog says that some fixes need it. |
| The guard against resends is weaker off Linux. | Not settled. spec/patience.md still says so of macOS, and nothing was run there. |
| BullMQ on node-redis records a good job as failed if the proxy stops just then. | No bug of the store's: that library resends nothing, and its report had not arrived (B1720). The test still allows it. |
| ioredis runs a transaction unguarded after it reconnects, a scan node by node misses a group that moves, and a resent `XREAD $` skips entries. | No bug. The server cannot see what the client meant, and the manual describes each with its cure. |
| A new cluster looks empty before its restore, and an unproven restore exits 0. | The second is fixed: B3046, `TestAnEarlierReleasesBackupIsUnprovenAndRestores`. The first is no bug, since that cluster has a new id and refuses the old URL. |
| After an outage of its target, an import's holds last longer. | Not settled. The import lists them, and the manual advises `--replace`. |
| The checker can pass a stale read in a mangled or incomplete history. | Fixed: B3100, `TestValidSaysWhatItRestsOn`. A zeroed line is refused. The other two cases stay valid, and the verdict says on what it rests. |
| `XGROUP SETID` wakes a consumer, a number's 17th digit can differ in a script, and an import shortens a life of 146 million years. | Not settled. Only the journal has them. |

## Security

| What was admitted | Now |
|---|---|
| A limited user can close others' subscribers. | Fixed for false reports of a loss: B3079, `TestALossClosesOnlyTheSubscribersOfItsScope`. Open for costly patterns: B3766. |
| Every node's disk has the archive's signing key, and a restore checks no signer by itself. | Not settled. The model that looked into it found the key nowhere else, and changed nothing. |
| A second login keeps its channels, `INFO` shows others' errors, and memory hints at hidden keys. | The first two are fixed: B3082 and B3765, `TestASubscriberCannotKeepTopicsThatItsNewLoginMayNotHave` and `TestALimitedUserSeesNoWordOfOthersErrors`. The hints stay. |
| The audit log loses lines in a crash. | Fixed for flushes and changes to the cluster: B3083, `TestAFlushIsInTheAuditLogBeforeItIsAcknowledged`. Other lines can still lose their last 0.1 s, as the fine print says. |
| A limited user can fill the memory, or stop a group for 6 s. | The stop is fixed, and is now under 5 s: B3764, `TestNoRequestStopsItsGroupForOverFiveSeconds`. The other is no bug, since no quota is promised. |
| A node that is not root may be refused its filter against floods, and says nothing. | Not settled. The code still ignores that error. |
| Disks are not encrypted, nodes share a key, and a proxy's metrics need no password. | No bug. The manual gives each as the design. |

## Crashes and hangs

| What was admitted | Now |
|---|---|
| A panic in one group ends the process. | Fixed for letters and steps of a handoff: B3763, `TestALetterThatPanicsCostsOnlyItsReign`. A panic while an entry is applied still ends it, on purpose. |
| A group waits if only a replica that lacks a finding could be elected, or only an odd one could send a snapshot. | Not settled. [Stored findings](stored-findings.md#what-is-left) is unchanged. |
| ioredis as a cluster client can hang, and node-redis may never follow a failover. | Not settled. The first is what is left of B1450, and the manual's table of clients has the second. |
| A stopped lender keeps a healthy group's keys locked, if one has a feed. | No bug. It is the price of a feed's order, which the guarantees state and `ORDER LOOSE` avoids. |
| Clocks that are set back make `TIME` and tokens fail for a while. | No bug. The guarantees state it for tokens, and the manual for `TIME`, with `tappet time reset`. |
| A handoff may wait after a recovery, `node remove` waits for a file, and a node without files exits. | Not settled. They are still among [the leads](leads.md). |
| A node of 1.0 can be sent entries that it cannot read, or a node can go back while an upgrade is finished. | No bug in this release for the first, since it does not speak level 10. The second [costs time and no answer](format-level.md), and is unchanged. |

## Other promises

| What was admitted | Now |
|---|---|
| The README's list of losses and wrong answers was far from whole. | It has grown by the open bugs above. It still lacks the rows of the first two tables that are not settled. |
| A restart of all nodes can miss the 5 s. | Open for slow disks: B37. The guarantees except the time to read a disk, and three rebooted nodes. The 5.2 s on shared cores were never traced. |
| A cut during a merge, contended requests across groups, and large removals may miss the 5 s. | Not settled. All three are still among the leads. |
| Honest writes are taken for copies. | Fixed in the cases of B3026 and B3030, `TestAWorkerThatLeavesWhileItBlocksCostsALoneCallerNoError` and `TestAJobQueueGetsNoErrorWhenOtherNodesRestartOrPause`. Open: B1931, and B3594 in the README's table. The manual states the cost for equal writes. |
| A plain address fails a write that needs over 0.8 s. | Fixed for job queues by B3029. For other writes it is the documented default, which keeps a resend from running twice. |
| Three answers of the proxy took 1.95 s, and a paused node failed thousands of requests. | The first is not settled. [Losing a node](losing-a-node.md) traced the long waits of a pause to the generator's own timeout. |
| The limits of the design. | Open, under that heading of the manual's known issues. |
| A request that runs again is charged for its reply again, and forged keys of one hash cannot be scanned. | Not settled for the first, which was found by reading. The second gets an error (B27), and is on no list. |
| Targets of speed were missed, or not shown. | Not settled. Tappet has not run on 1,000 machines, and [the run with 40,000 connections](forty-thousand-connections.md) could not reach its rate on starved hosts. The README's figure is now the median of three runs. |

## Tests

| What was admitted | Now |
|---|---|
| No whole run of CI had passed on that commit. | [One has since](steady-tests.md#building-first-and-leaving-the-strict-tests-alone), on later code. |
| `TestABusyWorkerAtAPlainAddressOutlastsARestartOfItsNode` had failed. | Fixed: B3014, B3027, B3029 and B3260, and [two races of its own](unsteady-queue-tests.md). |
| `TestABadDeployIsUndone` had failed. | Fixed: it was a race in the test, and led to B3033. |
| The test of job queues spares Celery a restart, and lets BullMQ on node-redis fail a job. | Not settled. Both are still so. |
| The forwarder's rig is a proxy by default, so few of its tests try a plain address. | Not settled. It still is. |
| The simulator's forwarders are stand-ins, and its judge excuses two things. | Not settled. [Its page](simulated-forwarder.md) is unchanged. |
| The audit was changed to allow an item that others pass, and long waits. | [A second reader](changed-tests.md) found those two as strict as the promises. The load that no longer restarts all nodes is not settled. |
| Three runs of torture failed, and forwarded journeys were left out. | Open: B922. [Later runs](numbered-batches.md#two-older-questions) found no step back from 1.1.0. The miss of the 5 s was not traced. |
| B1303's script was deleted while it still complained. | No bug. It never read the reply, which is `UNCERTAIN`. `TestSubscriptionsOutlastARelayThatIsOverdue` covers the case. |
| Two tests of fairness were loosened for several loops. | Fixed: `TestABacklogStaysWithItsConnectionsAndKeepsItsOrder` has its old limit again in one loop. A second reader found the other as strict. |
| Two tests had their set-up changed after they failed. | Both keep their assertions. The one failure of the first was never reproduced, and is not settled. |
| Several tests have thin margins. | Not settled. |
| Some failures under the race detector, one hung node and two runs without a verdict were never traced. | Not settled. |
| Twelve marks skip whether or not their bug shows, and the test of upgrades skips without the history. | Not settled. There are now more such marks, and that test still skips. |
| The mutation run is out of date. | Not settled. Its list of harmless mutants is unchanged. |
| The recorded checks left out functions, the archive and load near capacity, and the backend's checker did not read its trains back. | The checker is fixed: B3099, `TestTheBackendLoadCatchesALossThatNoRequestComesTo`. [Later testers](testers-after-1.2.md) covered functions and the archive. Jedis and Redisson are not settled. |
