# B44: founding got stuck until every node was emptied

Found by an independent review of `8d8a9ea`.

**How it showed.** No data was lost, but nodes belonged to a cluster that could never serve:

1. Each machine ran `init` with the same addresses in an order of its own, and each node ended in a cluster of its own.
2. Two `init`s that shared only some of their nodes divided them.
3. Half or more of a group's founders ended before their first frames were saved.

**Cause.** `init` founded on one node while it had no hold on the others. And only the process that it had asked could found: a `member` file
with no replicas beside it is also what a founder leaves that has voted and then lost its `store`.

**Fix.** `init` reserves every node before it founds on any, and releases them if it cannot. The node with the least nonce goes first at both steps, which is the same one in any order
and under any spelling of the addresses. A reservation keeps other `init`s off for 30 s. It is also a file, `reserved`, which is deleted after the first frame is synced and before the engine hears of that,
so before any vote. A later process that finds the file, and has the first map, founds. The file could come back with a rollback, so the witness notes that it was spent; and since a
reboot loses that note, the later process founds as a suspect.

**Tests.** `founding.TestTwoInitsFoundOneCluster`, `TestInitsOnOverlappingNodesLeaveNoneStuck`, `TestFoundersThatEndBeforeTheirFirstFramesFoundLater`, `TestFoundersThatEndDuringInitNeedNoOperator`;
`cluster.TestALaterProcessFoundsOnlyByAReservationThatWasNeverSpent`, `TestAReservationKeepsOtherInitsOffForAWhile`.

**Cost.** `init` takes two more calls and five more syncs in a row, and it and the nodes must be of one version. One that is killed between its steps keeps others off for 30 s. Two that overlap may both
fail, with nothing changed. Founders that ended count as rebooted, so a cluster of two then needs a vouch. A reservation lapses, or a dead `init` would hold its nodes for good. So a node that is restarted, or is out of the
first founder's reach for 30 s, can still be given to another `init`, as a wiped one can (B3).

**Review.** An independent review put two of three directories back to their reservations after writes, with and without their witnesses. They served nothing alone, and all was there once the third was back
(`founding.TestFoundersThatGoBackToTheirReservationsFoundNothingAgain`). No unit test had held a late founder to be a suspect; `engine.TestALateFounderIsASuspect` does.

It found one more cost. A copy from between the reservation and the first frame used to count as an empty disk, and is now an old one. So if two of them come back across reboots, they are two deceivers, and a write that only those two
had is lost, where the group used to stop. A copy from a moment later always did that, and [the guarantees](../../docs/guarantees.md) allow one deceiver.
