# B3600: after a pause or a rush, a node let no new connection in until its load stopped

**Who found it.** A model that tested the cluster past its capacity. Release 1.2.0 has it too.

**How it showed.** Sixty hosts with 6,000 TLS connections gave each dial 1 s. After a pause of 3 s, a node of one core admitted none of them for as long as anyone watched, at half its capacity.

**Cause.** A port accepts 1,250 connections a second for each core, and the kernel's queue holds 4,096. So each waited 3.3 s, its client had gone, and no login refunded it. The next dials kept the queue full.
[B3012](3012-a-rush-outlasts-its-load.md)'s fix refunded logins, which cannot help when there are none. No host came often enough to be ignored.

**Fix.** A connection whose client has hung up, and which has waited over 0.5 s, is thrown out when it is accepted, for an eighth of the price. It still counts against its address, so a flood is barred as before.
We kept the 0.5 s because a client may finish sending and still expect an answer, as `nc` does.

With one node of one core, the tester's script had 0 connections for 25 s before the fix. After it, 5,864 of 6,000 were back 6 s after the pause.

**Cost.** One system call for each connection at a port that takes logins.

**Test.** `tcp.TestThoseWhoGaveUpInTheQueueAreThrownOut`.
