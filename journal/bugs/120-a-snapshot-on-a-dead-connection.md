# B120: a snapshot on a dead connection stopped its group for 10 s

**How it showed.** Found by an independent tester of the core. Two of five nodes were down, and a third needed snapshots. While those were on their way, its machine died without a word and was back a second later,
or a firewall forgot its connections. New ones worked at once, but some groups served only after 8.9 to 10 s.

**Cause.** A snapshot has a connection of its own. Its sender mostly waits to read an acknowledgement, so TCP had nothing to resend, and nothing ended the wait but a timeout of 10 s. Meanwhile the leader sent no other.
A receiver likewise kept a dead sender's share of its room.

**Fix.** Both ends have the kernel ask the other machine every second, and end the connection after 3 s with no answer. A process that is only slow to save still has its 10 s, as its kernel answers for it.
To close snapshots whenever a node's stream is made anew would have been wrong on thin links, where that happens while a snapshot still moves.

**Tests.** `peer.TestABulkConnectionThatDiesWithoutAWordIsGivenUp`, `TestASenderThatDiesWithoutAWordGivesUpItsRoom`, `TestAReceiverThatIsSlowToSaveIsWaitedFor`. In the tester's script every group now serves within 3.3 s.

**Cost.** A snapshot begins again after a cut of 3 s, or if its receiver reads nothing for that long with a full buffer. This needs Linux. Behind a proxy that answers for a dead machine, it still takes 10 s.
