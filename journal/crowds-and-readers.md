# Crowds, feeds' readers, and the floor of a client loop

**The problem.** [The client loops](client-loops.md) had met only an even load. They were also half of a node's CPU, and the first thing to fill.
So `tappet bench backend` got three kinds of traffic that should hurt them, and we looked for what could lower the cost of a request.

| Option | What it adds | What is checked |
|---|---|---|
| `--readers N` | Each train has a feed, and N more connections follow those with `XREAD BLOCK`. | Each entry must match the script that made its version, and every reader must reach its train's last change. |
| `--crowd N` | N more TLS clients connect together after a third of the run, and hang up together after two. | Each logs in and gets a `PONG`, or is shown as never answered. |
| `--bystander` | Another user runs a backend of 200 requests a second. | Every answer, as for the main load. |

## The figures

All are from virtual machines that others used too, and from runs of 3 to 9 s. None is the minute that a claim needs. Steal time is in brackets where it was 2% or more.
Five nodes had four cores each and one disk. Three nodes had three fifths of the rate and of the connections, which loads each about the same. The EPYC machine could not hold 380,000 a second, and we did not find its capacity.

| Target | Five nodes, Xeon | Five nodes, EPYC | Three nodes, Xeon | Met? |
|---|---|---|---|---|
| 150,000 a second with 10,000 readers, five to a train: a write p99 of 10 ms | 27 (5%), 29 (8%) | 33, 42, 56 (2%) | 7.6, 14; 30 to 72 (2 to 22%) | No. It was 57 to 453. |
| 10,000 connect at 230,000 a second: a worst second of 50 ms | 42 (5%) | | 23 | Yes, in one run of each |
| The same, with the crowd at nice 19, which delayed the generator | 67 (3%) | 80, 86, 195 | 16, 29, 57 | |
| Offered 850,000: 85% of the capacity is answered | 394,000, with the generator full | 387,000, 400,000, 401,000 | | Yes |
| The bystander's write p99 meanwhile: 100 ms | 15 | 13, 15, 17 | 14 | Yes |
| 150,000 a second on 40,000 connections: 10 ms | 9.5 (6%) on 19,000 | | | Not shown |

A process here may have only 20,000 files, so 40,000 connections could not be tried. For the same reason, the load had 9,000 connections beside the readers or the crowd.
The hang-up never showed in the seconds' figures. With a warm-up of 3 s or more, no leader moved in any of four storms. With 1 s, two to six moved in each run. That may be the first balancing, and we did not run a control.
The crowd is short of cores, so its logins take 1 to 3 s, and in both runs on five Xeon nodes some had not ended when it left. A crowd on many machines may hit harder.
Under overload, reads and writes have the same waits. Only 26 to 81% of the scripts then changed anything, so the requests were cheaper than usual.

**A wrong guess.** We first blamed the nodes for the storm's tail. But `--phases` showed 24 ms inside them where the generator saw 45, and it was sending 32 ms late.
A process at nice 19 still keeps a core for milliseconds. With `SCHED_IDLE`, the generator was 0.5 ms late.

**What stands in the way with readers.** They get about 135,000 entries a second, so the load is nearly twice what its rate says. The slowest 1% of writes are slow in every phase alike, as when threads wait for cores.
A node then makes 75 MB of garbage a second, and every 6 s a collection takes two of its cores for 36 ms. A woken `XREAD` allocates its reply, a context, a waiter, a line and its pinned arguments. Reusing those is the next step.
With 33 readers to a train, three nodes delivered 520,000 entries a second at a write p99 of 58 ms, with the generator full. Readers of the busiest trains then missed entries that had been trimmed.

## What each change gained

| Change | Gain by itself |
|---|---|
| [The other loops help with a fan-out](../internal/front/fan_out.go) | One message reached 5,000 subscribers in 39 and 43 ms in place of 77 and 72, and at a proxy in 42 and 43 in place of 80 and 74. With 1,000 subscribers, deliveries a second rose from 14M to 22M, and at a proxy from 13M to 27M. These are `BenchmarkFanOut` and `BenchmarkRate` on 18 cores. |
| [A crowd is served in rounds](bugs/2140-a-preempted-go-starved-a-connection.md) | It ends starvation under overload. Its effect on throughput was not timed. |
| TLS is not read a second time, and sockets are prefetched before they are reported | The loops' time outside the kernel fell by 9%, 7%, 3% and 0% in four pairs of runs. |
| A call gets its own room back after a large reply | With readers, 75 µs of CPU a request in place of 79, in two pairs with unequal steal time. |
| The handshake's buffer is freed | A TLS connection keeps 7.0 kB of heap in place of 8.4. |

Of those 7 kB, 3.4 are crypto/tls's, 1.8 are `conn`, and about 1 is what is left of the lobby's guest. They come from a heap profile of 1,000 connections, and leave out the kernel's socket and the collector's headroom.

For the fan-out we considered a hub in each loop, which would match and keep every message several times, and goroutines as the couriers were, which would be more threads than cores.
Loops that help take their writes from a shared counter, so one that is busy delays nobody.

## The floor did not move

At 440,000 requests a second, a loop spends 44% of its time in `sendto`, 8% in `recvfrom`, 4% in epoll, about 8% in TLS and the rest in our code, where no function has over 3%.
So of its 14 to 15 µs, the kernel has 8. Entering it and finding the descriptor are only 6% of the loop, and the rest is TCP, which no other interface avoids.

We guessed that calling the kernel twice for each request also evicts our own code from the caches, and that doing like things together would gain a quarter of our part. It did not.
Each pair below ran at the same time, on two nodes of four cores at 100,000 requests a second, and then with the cores swapped. The figures are the change in the loops' CPU.

| Experiment | Two pairs |
|---|---|
| Up to 32 small replies are sent one after another, after they have been encrypted | -2%, +1% |
| Those are sent by one `io_uring_enter` | +2%, -2% |
| Up to 16 connections are read before the first is parsed | +2%, 0% |

The commit is `a9994f8e`, and `a6388c0b` removes it. Receiving through io_uring was not tried.

**Three loops on four cores lost narrowly.** On the EPYC machine, three times in turn, they answered 417,000 to 424,000 a second under overload in place of 387,000 to 401,000.
But the bystander's p99 rose from 13 to 17 ms to 23 to 34, the storm was worse in two runs of three, and neither held 380,000 within 10 ms. The commit is `0ad18752`, and `9db3fcb0` removes it.

## Deep pipelines still cost a tenth more

Three nodes of five cores took 1M requests a second on three connections each. One loop cost 5.4, 5.4 and 5.3 µs a request, and three loops 5.8, 5.9 and 5.9.
The difference is the fixed cost of three times as many turns: with a turn every 1,000 µs in place of 400, three loops cost 5.5, 5.4 and 5.5.

We took neither remedy, though we measured only their gains. The slower pace adds up to 0.6 ms each way, and a client that waits for each pipeline's replies would lose throughput by that.
Filling the first loop first would leave a few connections with large values on one core for good, since a connection with calls under way cannot move. Letting it move is the real cure.
