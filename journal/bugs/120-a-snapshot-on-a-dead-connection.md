# B120: a snapshot on a dead connection stopped its group for 10 s

**Partly open.**

**How it showed.** Found by an independent tester of the core. Two of five nodes were down, and a third needed snapshots. While those were on their way, its machine died without a word and was back a second later,
or a firewall forgot its connections. New ones worked at once, but some groups served only after 8.9 to 10 s.

**Cause.** A snapshot has a connection of its own. Its sender mostly waits to read an acknowledgement, so TCP had nothing to resend, and nothing ended the wait but a timeout of 10 s. Meanwhile the leader sent no other.
A receiver likewise kept a dead sender's share of its room.

**Fix, for the machine that restarts.** Both ends have the kernel ask the other machine every second, and so get its reset at once. In three runs of the tester's script, every group then served within 1.4 s.
The kernel also ends a connection after 10 s with no answer, however long [a save is waited for](125-a-slow-save.md). This needs Linux, and costs two small packets a second.

**Tests.** `peer.TestBothEndsLearnOfAMachineThatHasRestarted`, `TestASilentConnectionIsGivenUpAfterTheIdleTimeout`, `TestAReceiverThatIsSlowToSaveIsWaitedFor`.

**Still open** where no reset comes: behind a firewall that forgets, or a proxy that answers for a dead machine. That costs 10 s, as before. `peer.TestADeadMachineBehindAProxyIsGivenUpInTime` is marked.

**Tried and undone: giving up after 3 s of silence** (`9819f20`). That mended the firewall's case too, in 3.3 s. But a short cut looks the same, and a snapshot begins again from its first byte. Independent testers broke each form of it.

| The limit was 3 s | What broke it | Without the limit | With it |
|---|---|---|---|
| always | A cut of 2 s in every 8, as TCP backs off | 25, 29 s | 91 s; not in 100 |
| but for a minute after a timeout | Tries of over a minute: the two ends took turns to give up | 106 s | not in 560 |
| but from a timeout until a snapshot had arrived | A link that goes down for 3.3 s in every 10: Linux then reports another error | 21 s | not in 70 |

Each mend had made the next bug, and a snapshot that never arrives is worse than a wait of 10 s. With the limit gone, the last case took 16 s.

**Review.** An independent tester of what is left found no snapshot that used to arrive and now does not, through lost packets and links that flap. It found the tests too lax, which `TestTheKernelAsksEverySecondBeneathTLSToo` mends.
