# Idle threads send the replies

This follows [the client loops' floor](crowds-and-readers.md#the-floor-did-not-move), and was done beside [the slowest writes](the-slowest-writes.md).
**The problem:** under a backend's load, the two client loops of a node of four cores filled first, while a third of its cores stood idle. Three times Valkey Cluster needs about 450,000 requests a second from five such nodes, at a write p99 of 10 ms.

Unless it says otherwise, a figure is from `tappet bench backend --cores-per-node 4 --nodes 3 --connections 6000 --rate 250e3 --duration 7s --phases` on a Xeon. That loads a node about as 420,000 loads one of five.
Other programs shared the machine and its disk, and the same build's cost varied by a quarter from one minute to the next. So trust the mean phases more than the p99s.

## Finding the causes

A throwaway build noted the wall time, the CPU time and the work of every turn of every loop, the generator's too. `perf record -e sched:sched_switch -e sched:sched_wakeup`, beside a profile, showed what had a loop's core while it waited.

| Cause | What showed it |
|---|---|
| Requests moved in convoys | The loops were 73% busy, yet 41% of requests came while their loop had been busy for over 2 ms. Arrivals were even, but the engine took 151, 17, 0, 17, 104, 227, 157, 70 and 1 in successive milliseconds. |
| The loops were full at 125,000 a second | That is what a new rush brings a node, until it has given groups away. The kernel's sending was 42% of their time, and the helper was 40% busy. |
| Checkpoints | They were 70% of the time that loops waited for a core: 33 waits of about 3 ms in 4 s, on three nodes. |
| The collector | A collection takes three threads for 20 ms, or 45 ms of CPU, to mark a heap of 60 MB. |
| The generator | It collected its own garbage in mid-run, for 60 ms at a time, and sent up to 7 ms late meanwhile. That counted against the store. |

## What each change gained

### Replies take turns with the reading (`17aec0f4`)

Replies had always gone first. A burst of them held up the reading, so the engine got a burst of requests, and answered with another burst. Now a client's replies and its idle connections' requests are served alternately.
This is one pair of runs.

| | A read's way in, mean µs | Its way back | Write p50, ms | Read p99 |
|---|--:|--:|--:|--:|
| Replies first | 999 | 763 | 5.73 | 13.6 |
| **In turns** | 398 | 770 | 5.05 | 10.6 |

### Idle helpers send (`dded5eae`)

| Option | Result |
|---|---|
| A third loop | [It had lost before](crowds-and-readers.md#the-floor-did-not-move). It makes five busy threads on four cores, and the kernel shares a core in slices of milliseconds. We suppose that this is what doubled a light user's wait. |
| Loops that also run the engine's tasks, with no helpers | This was not built. A slow script would hold up a third of the connections, and each group would move between the cores' caches. |
| A helper encrypts and sends | This was not built. Encrypting is 2% of a loop's time, and would give the helper a part in the connection's state. |
| **A helper makes only the system call** | The loop copies the encrypted reply into [a ring of 16](../internal/net/poll/outbox.go). A helper that would otherwise sleep sends from there. |

The engine's tasks and followers' entries come first, so a helper gives only time that was idle. A loop posts only while others wait behind the connection, and sends by itself when the ring is full, and whatever is left at the end of its turn.
So nothing waits for a helper that has not begun. A plain address never posts, since its guard against resent writes asks the kernel just when a reply has left.

| Two pairs of runs | A read's way in, mean µs | Its way back | Write p50, ms | Read p99 | µs of CPU a request |
|---|---|---|---|---|---|
| The loops send | 387, 354 | 829, 676 | 5.28, 4.54 | 15.2, 10.3 | 31.3, 31.5 |
| **Helpers too** | 206, 251 | 374, 493 | 3.63, 4.38 | 7.6, 8.6 | 33.1, 32.8 |

**It costs 5% more CPU,** for waking the helper and for its looking out for the next reply. In return, the loops were 55% busy at 125,000 a second, where they had been full. A node that was working off a backlog took 190,000 a second, with its loops 68% busy.

### Checkpoints give way (`edd80941`)

A checkpoint's goroutine now yields its core after every 16 KiB, which is about 0.2 ms. So that it cannot starve, it stops doing so once it has waited three times as long as it has worked.
In one trace of 4 s before and one after, at 230,000 a second, it kept a loop waiting for over 1 ms 33 times, and then never. The read p99 was 5.5 ms and then 3.4, but the host was also quicker in the second run.

### Fewer collections (`aef9482d`)

A node's room for garbage lasted 12 s. At a busy node it now lasts up to 48 s, within the same 512 MiB. Queues that shrank after each burst made 15% of the garbage, and the growing buffers of checkpoints as much again. Those are now 2% and about 9%.
A node made 21 MB a second at 67,000 requests a second before, and 19 MB at 77,000 after. That should give a collection every 27 s in place of every 12, though the first still comes after about 14 s. We did not time its effect on the p99.
**It costs memory** at a node that makes 5 to 40 MB of garbage a second, up to that same bound.

### The generator (`e0000137`)

It now gets the memory for a whole run's record before it begins, and then needs no collection. That is the same for any store. It was not timed by itself.

## What did not help

| Experiment | Result |
|---|---|
| A quicker and stricter balancer | In the unit tests' model, with 450,000 Zipf requests a second and nodes that are full at 125,000, 0.24% of requests were late. With a limit of 1.1 times the mean in place of 1.2, that was 0.33%, and with half the evidence too, 0.47%. The busiest node's share fell only from 21.9% to 21.2%. It already counts 20 µs a request for the client loops. |
| Five of Go's processors in place of seven, so that one thread collects | With `GOGC=100`, the read p99 was 18.8 ms against 16.2. The second pair met a stall of the disk. |
| Client loops that take a turn every 100 µs in place of 400 | With helpers sending, the way in and back took 677 µs, against 580 and 744. |

## What stands in the way

**Three times Valkey Cluster is not shown.** These figures include the changes of [the slowest writes](the-slowest-writes.md).

Three nodes of three cores, which have no helper to send, were offered 300,000 a second for 5 s, twice in turn. `3bf3f759` answered 267,000 and 259,000, and this build all, at 27 to 28 µs a request against 26 to 27.
Another user's write p99 meanwhile was 18 and 19 ms, against 31 and 22. An earlier pair at 320,000 had a write p99 of 26 ms against 14, but the generator's own cost shows that the host was a fifth slower for this build.

- **The engine's thread is the limit now.** It is 85 to 95% busy at the busiest node, whose client loops are half idle.
- **The generator needs 15 µs a request,** or seven cores at 450,000. On eight cores it runs six threads, and fell behind at 400,000. Inside the five nodes, a write then took 3.2 ms on average, and the slowest 1% took 13.
- **A collection still stalls a node for about 10 ms.** What is left of the garbage is flat: 17% is the overlay's deltas, 13% is one allocation in each read of crypto/tls, and about a quarter is the Raft library's.

These are single runs of `edd80941`, of 7 to 22 s, with no steal time to speak of. The rush ran before checkpoints gave way.

| Target | Write p99, ms | Met? |
|---|---|---|
| 270,000 on three nodes, which loads each as 450,000 would five | 17. The median was 4.2, and the generator sent 1% of requests over 4.8 ms late. | No |
| One node of eight cores at 250,000 | 21. The median was 2.9. The slowest 1% spent 20 ms on their way in, which we did not trace. | No, but it keeps up. |
| One train at 100,000, on three nodes of four cores | 6.0 for the rush. The other trains' writes had 62, and their reads 4.4, while the disk stalled. | For the rush, in a run of 7 s |
| 90,000 with 6,000 readers of feeds on three nodes, which is the peak's load for each | 8.3 | In a run of 9 s. Five nodes were not tried. |

Before checkpoints gave way, the second row had 79 and the last 93, in runs in which other programs stalled the disk.
