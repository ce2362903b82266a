# B119: a node that is short of CPU keeps a rush of new connections waiting

**Open.** No answer is wrong, and nothing is lost.

**How it showed.** Found by the second auditor, in two full checks on a busy machine (`fca7372`, seed 909759317; `6254ef4`, seed 791205376). After a power cut, with each sync begun 120 ms late, one node kept 1,208 requests
waiting for over 3 s (P20, as a client sees it), and the Go client went unserved on one slot for 8.0 s (P45). Thirty aimed cuts on a quieter machine showed nothing.

**Reproduced** with that auditor's `power-all-4-return`. The five nodes and their clients shared four cores with busy loops. A cut is *late* if some request then had no answer for 3 s.

| Syncs are slowed by | Busy loops | Cuts | Late | Longest outage |
|---|---|---|---|---|
| a sleep in the node | 24 | 6 | 0 | 3.0 s |
| | 72 | 13 | 1 | 5.8 s |
| `strace --seccomp-bpf` | 6 | 4 | 0 | 3.0 s |
| | 24 | 3 | 0 | 4.6 s |
| | 48 | 4 | 1 | 6.5 s |
| | 72 | 9 | 6 | 14.2 s |
| the same, but one node's `strace` stops it at every call | 8 | 3 | 3, all at that node | 18.9 s |

**Cause.** The wait comes before a request reaches its group, where its 2 s begin. Where that was timed, no group kept one for over 2.2 s, on nodes whose turns took up to 0.3 s.
The auditor's probes do not wait for each other, and each that finds no idle connection opens one. So a node that falls behind gets about 1,000 new connections a second, and they keep it behind. They wait in two places:

- **In the loop, for their first go:** up to 2.9 s without `strace`, and 8.4 s with it. The loop took 10 to 40 turns a second, and its clients have a bounded part of each. Nothing turns away a request that has waited long unread.
- **In the kernel, to be accepted:** 0.2 s without `strace`, 2.3 s with it, and 7.9 s when it stops every call. The port is served while the node reads its directory, so that is not the cause.

The Go client hangs up on a connection that has been silent for 3 s, and its next one joins the same queue.

**The harness makes it worse.** Even with `--seccomp-bpf`, strace 6.1 stops a thread at every system call until that thread has made one of the traced ones. A `getppid` took 33 µs on a new thread, and 0.14 µs once it had synced.
On a busy machine each stop also waits for a core. The two runs that first showed the bug were at a much lower load than those above, and their logs were not traced, so the share of `strace` in them is not known.

**An attempt.** Clients get less of a turn when a tick is due, which on a starved node is always. With their full 1.5 ms in every turn, 3 of 8 cuts were still late under `strace` and 72 busy loops, and the longest outage was 12.2 s.
It was not kept: the node lacks CPU either way, and heartbeats would pay for it.

**Test.** `slow.TestAStarvedNodeAnswersARushOfConnectionsInTime`, marked. It needs no power cut, slow disk or `strace`.

**What helps.** Give a node cores of its own, and bound each client's pool of connections.

## A shorter queue in the kernel, tried

In the marked test each of the node's threads gets about half a percent of a core, and 1,667 connections come each second. Even to accept and reset them all would take more than the node has,
so only the kernel can turn them away. We ran the test with the kernel's queue cut short by `net.core.somaxconn`, four times each:

| The queue holds | Requests with no answer in 3 s |
|---|---|
| 128 | 387 to 1,475 |
| 16 | 1 or 2 |

So a short queue is not enough: with 128 the node still takes in more connections than its loop serves. The last one or two were not traced. They may be handshakes that ended just as the queue filled.
A queue of 16 would make an honest burst at a healthy node wait a second for TCP to try again, so nothing was changed.

**What to build next.** Accept only while few connections wait for their first go, and set the queue's length to what the node has lately accepted in half a second. That would bound the wait in a rush that lasts.
It would not pass this test, whose starvation and rush begin at the same instant, before the node can run to shorten anything.

## That design, and two more, built

In the marked test the node gets 18 ms of CPU a second, and each thread about 5. With 10 connections a second it answers within 0.33 s. With 200 it kept up in one run of two. The test sends 1,667.
Each design below also limits how many connections one turn takes in. We let the test send all its 12,000 requests; those not counted here never got a connection.

| | Runs that passed | No answer in 3 s | Answered | Reset |
|---|---|---|---|---|
| As it is | 0 of 2 | 6,200 | 215 to 360 | 0 |
| A backlog as short as what was lately accepted, and a long one reset at once by `shutdown` (`414e952f`) | 1 of 6 | 0 to 24 | 510 to 810 | 100 to 510 |
| The same, with `net.ipv4.tcp_abort_on_overflow=1` | 6 of 6 | 0 | 450 to 860 | 160 to 740 |
| Only the reset, at the first check that finds a long backlog | 6 of 6 | 0 | 90 to 360 | 2,500 to 3,100 |
| Only the reset, after two such checks in a row (`aa7f6856`) | 1 of 10 | 0 to 3,200 | 440 to 850 | 1,700 to 3,400 |

- The last few of the second row are handshakes that ended as the backlog filled, as the third row shows. The client takes them for open and the process never sees them, so only a setting of the whole machine ends them.
- The fourth row passes, but one check cannot tell a starved node from a healthy one that was paused or idle just before a burst. It would reset the opening rush of a sale, which is the job that Tappet is for.
- Two checks can tell, but the node ran them up to 1.2 s apart, and by then 2,700 to 3,000 connections waited. **The one call that resets them took 4 s** of the starved thread's time.

So the cheapest refusal that we know goes at 700 connections a second there, against 1,667 that arrive. A node must refuse before it can know that it should, or be late. We kept none of these, and the mark stays.
