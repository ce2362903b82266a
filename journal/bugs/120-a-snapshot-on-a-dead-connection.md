# B120: a snapshot on a dead connection stopped its group for 10 s

**How it showed.** Found by an independent AI model that tested the core. Two of five nodes were down, and a third needed snapshots. While those were on their way, its machine died without a word and was back a second later,
or a firewall forgot its connections. New ones worked at once, but some groups served only after 8.9 to 10 s.

**Cause.** A snapshot has a connection of its own. Its sender mostly waits to read an acknowledgement, so TCP had nothing to resend, and nothing ended the wait but a timeout of 10 s. Meanwhile the leader sent no other.
A receiver likewise kept a dead sender's share of its room.

**Fix, for the machine that restarts.** Both ends have the kernel ask the other machine every second, and so get its reset at once. In three runs of the reproducing script, every group then served within 1.4 s.
The kernel also ends a connection after 10 s with no answer, however long [a save is waited for](125-a-slow-save.md). This needs Linux, and costs two small packets a second.

**Tests.** `peer.TestBothEndsLearnOfAMachineThatHasRestarted`, `TestASilentConnectionIsGivenUpAfterTheIdleTimeout`, `TestAReceiverThatIsSlowToSaveIsWaitedFor`.

That left the cases in which no reset comes: a firewall that forgets, or a proxy that answers for a dead machine. The last section has their fix.

**Tried and undone: giving up after 3 s of silence** (`9819f20`). That mended the firewall's case too, in 3.3 s. But a short cut looks the same, and a snapshot begins again from its first byte. Independent AI models broke each form of it.

| The limit was 3 s | What broke it | Without the limit | With it |
|---|---|---|---|
| always | A cut of 2 s in every 8, as TCP backs off | 25, 29 s | 91 s; not in 100 |
| but for a minute after a timeout | Tries of over a minute: the two ends took turns to give up | 106 s | not in 560 |
| but from a timeout until a snapshot had arrived | A link that goes down for 3.3 s in every 10: Linux then reports another error | 21 s | not in 70 |

Each mend had made the next bug, and a snapshot that never arrives is worse than a wait of 10 s. With the limit gone, the last case took 16 s.

**Review.** An independent AI model that tested what is left found no snapshot that used to arrive and now does not, through lost packets and links that flap. It found the tests too lax, which `TestTheKernelAsksEverySecondBeneathTLSToo` mends.

## A transfer outlives its connection

Each attempt above failed because giving up cost the whole snapshot. Now it costs nothing (`peer/resume.go`). The receiver sends a byte twice a second, also while it saves. A sender that hears none for 1.5 s opens
another connection, is told how much has arrived, and goes on from there. It keeps the chunks that are not acknowledged, which the window bounds.

| The new connection | The sender |
|---|---|
| reaches the transfer | goes on, 1.5 s after the drop |
| reaches a node that no longer has it | fails at once, and the leader begins again |
| cannot be opened | keeps the old one, which may come back, and tries again. After 10 s the transfer ends, as before |
| opens, and is silent too | fails after 3 s, unless all has been sent |

The first version forgot a transfer once it had sent its acceptance, so a drop just then failed a snapshot that had arrived. The receiver now waits for the sender to hang up.

**Tests.** `TestADeadMachineBehindAProxyIsGivenUpInTime`, without its mark. With a fake clock: `TestATransferGoesOnFromWhereEachConnectionWasDropped`, in which 1 MiB arrives whole through some 50 drops,
`TestATransferOutlastsACutThatEndsItsConnection` and `TestAReceiverThatHasRestartedBehindAFirewallEndsTheTransferSoon`.
