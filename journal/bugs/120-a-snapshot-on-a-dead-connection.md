# B120: a snapshot on a dead connection stopped its group for 10 s

**Partly open.**

**How it showed.** Found by an independent tester of the core. Two of five nodes were down, and a third needed snapshots. While those were on their way, its machine died without a word and was back a second later,
or a firewall forgot its connections. New ones worked at once, but some groups served only after 8.9 to 10 s.

**Cause.** A snapshot has a connection of its own. Its sender mostly waits to read an acknowledgement, so TCP had nothing to resend, and nothing ended the wait but a timeout of 10 s. Meanwhile the leader sent no other.
A receiver likewise kept a dead sender's share of its room.

**Fix.** Both ends have the kernel ask the other machine every second, and end the connection after 3 s with no answer. A process that is only slow to save still has its 10 s, as its kernel answers for it.
To close snapshots whenever a node's stream is made anew would have been wrong on thin links, where that happens while a snapshot still moves.

**Tests.** `peer.TestABulkConnectionThatDiesWithoutAWordIsGivenUp`, `TestASenderThatDiesWithoutAWordGivesUpItsRoom`, `TestAReceiverThatIsSlowToSaveIsWaitedFor`. In the tester's script every group now serves within 3.9 s.

**That fix made a bug,** which an independent tester of it found. A cut of 2 s can pass for 3 s of silence, as TCP backs off, and a snapshot begins again from its first byte. With such a cut every 8 s, one of 30 MB took 91 s or more, where it had taken 25 to 29.
So an end that has given one up now leaves the old 10 s to the next (`peer.TestTheNextTryOutwaitsASilence`).
At first that lasted a minute, and a second tester had the two ends take turns for ever, with tries longer than that. It now lasts until a snapshot has arrived (`TestAnEndStaysPatientUntilASnapshotArrives`), as that tester proposed. Its case then took 170 s, against 106 before any fix.

| 30 MB, by that tester's script | Before any fix | The first fix | The second |
|---|---|---|---|
| 2.5 MB/s, cut for 2 s in 8 | 25, 29 s | 91 s, over 100 | 25, 25 s |
| 1 MB/s, cut for 3 s in 20 | 42 s | over 90 | 65 s |
| 2.5 MB/s, cut for 3 s in 10, and the group needs it | 35, 35 s | 121 s, over 90 | 65, 71 s |

**Cost.** The last column: a snapshot may begin again, once for each end, after a cut of 2 or 3 s, or if its receiver reads nothing for 3 s with a full buffer.
A dead connection still costs 10 s if it is the second in a row, or follows a slow save that passed for a silence, if a proxy answers for the dead machine, or on a system other than Linux. `peer.TestADeadMachineBehindAProxyIsGivenUpInTime` is marked.
