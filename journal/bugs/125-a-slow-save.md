# B125: a snapshot that was slow to save was sent for ever

**How it showed.** An independent AI model that tested the core suspected it by reading. On real processes, a returning node took 12 s to save each snapshot of a group that was written at 400 kB/s. After 100 s and ten snapshots it had not caught up.
With saves of 8 s, it had after 10. No answer was wrong.

**Cause.** The sender waited 10 s for the save, and then let go of the log that follows the snapshot. So when the follower had it, it needed another, as in [B34](34-snapshots-for-ever.md).

**Fix** (`Transport.awaitAcceptance`). A peer gets twice as long as its last save took or was waited for, from 10 s to 10 minutes. A disk that was quick and is now stuck is given up as soon as before.
The node now catches up after 24 s, and with saves of 30 s after 62.

**Test.** `peer.TestASaveThatIsAlwaysSlowIsWaitedForInTheEnd`.

**That fix made a bug,** which an independent AI model that tested it found. After one silence, [B120](120-a-snapshot-on-a-dead-connection.md)'s fix of the time set no limit at all, so a dead connection now cost the whole wait: 33 to 76 s, where it had been 2 to 6.
The kernel now ends one after 10 s at the latest (`peer.TestASilentConnectionIsGivenUpAfterTheIdleTimeout`). Two of that model's cases then took 9.4 and 9.6 s, which is what is left of B120.

**Cost.** After a save of over 5 s, the next one that is stuck is given up later. So is a connection that dies during that save, behind a proxy or on a system other than Linux.
Each sender learns for itself, and a quick save of another group makes it begin again, so a slow one may still be sent a few times.
A proxy that drops a very small snapshot looks like a stuck save, so each such drop in a row doubles the wait: three took 70 s, where they had taken 30.
