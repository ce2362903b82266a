# Losing a node at 80% of capacity

## The problem

At 2M requests a second, a killed node left a backlog that grew for as long as it was down. The aim is to have drained it within 0.25 s, or within 1 s if the node falls silent.
Runs are on 32 cores, with the flags in [docs/performance.md](../docs/performance.md). A figure after a slash is the steal time in %.

## What it was

- **One peer got most of the dead node's load.** With a node down, the survivors' client loops were 87, 60, 53 and 52% busy. A hash chose who stood first, which is uneven for four groups.
  Now the peers take turns as **deputy**, and the loops were 66, 65, 65 and 57% busy. The p99 at 1.9M was 36.9/0.3 and 13.1/0.2 before, and 10.2/0.7 after, each on another machine.
- **A redirection held back all of a connection's replies** ([B410](bugs/410-replies-held-after-a-redirection.md)). That fix was not timed apart from the deputies.
- **The lean driver never left a silent node,** so it could not measure a pause. It now asks another node after 150 ms, as the Go client does. It still gives up the writes that were in flight:
  9,000 to 18,000 in most kills, and 60,000 in a pause. The Go client would send those again, so its backlog would be a little larger. We have not got it to offer 2M from six cores.
- **The rush and the 40,000 connections measured the generator.** It kept to four processors though it had six cores, and the rush's worst second fell from 22.5 to 11.1 ms once it had them all.
  Four Go clients with 10,000 connections each took 12 cores. So the lean driver now holds those connections.

## Where there is no deputy

At first every group had one. Two of the simulator's scenarios on thin links then failed. `TestABacklogEndsWithItsLoad` failed for 2 seeds of 12, against none before.
So there is a deputy only if all other members are fit, and a round trip is under a tick. We did not find out why the order matters there, and changed neither test.
The other was the case of links that are far too thin, in `TestAnEvenlyOverloadedClusterChangesNoLeaders`. **That has elections with no deputies too,** for seeds 15, 18, 30 and 54 of the first 60.

## A wrong guess

[tail.md](tail.md) puts the delay before a killed node's sockets close down to freeing its memory. It is now 105 ms. In a small program, 900 MB of huge pages took only 5 ms, but one context for asynchronous I/O took 67 to 78.
A child that shares the node's memory would skip that wait. We did not build it: the wait is also what keeps a write in flight from landing after a new process has locked the directory.

## Figures

`35f38e82` is the old build. It took turns with `ccec716f` on one machine, which was crowded, and with `850431fc` on another. `99f974cb` has the fixes above, but not [the new helpers](helpers.md).

| | Runs |
|---|---|
| `--rate 2e6 --event kill`, ms until drained: old | never/55, never/14, never/29 |
| `ccec716f` | never/44, never/6.4, never/17 |
| `99f974cb`; `850431fc` | 269/0.7, 368/0.1; 447/0.2, 218/0.0, 257/0.1 |
| `--event pause`: `99f974cb`; `ccec716f` | 1,042/0.1; 1,047/0.5, 1,196/0.1, never/17 |
| `--event cut`: `99f974cb` | 739/0.1 |
| `--rate 1.9e6 --down 1`, p99: old; `ccec716f` | 5,308/46, 1,368/15, 2,621/28; 1,360/30, 20.4/1.1, 1,073/19 |
| 2.5M for 60 s, p99: old; `850431fc` | overloaded/43, 16.0/0.0, 9.9/0.1; overloaded/30, 9.4/0.0, 10.8/0.1 |
| The median in the quiet ones of those | 4.8, 4.5; 3.8, 4.0 |

**No kill of the old build at 2M had a quiet machine,** so these runs do not prove how much of that gain is ours. The rest are of `ccec716f`.

| | Write p99, ms |
|---|---|
| 150,000; 1M; 2M | 7.8/29, 7.6/24, 4.9/0.2; 57/52, 16/31, 5.3/0.2; 1,327/44, 39/26, 11.1/0.7 |
| Redis at 150,000; 1M; 1.25M | 6.4/7.6, 6.3/19, 8.5/28; 221/12, 26/20, 73/20; 2,441/47, 737/20, 725/17 |
| Redis with `WAIT 2` at 100,000; 300,000 | 34/30, 17/17, 12/1.9; 37/31, 30/28, 17/0.7 |
| One train; one key | 85/2.0, 481/13, 8.4/0.1; 41/2.3, 171/6.9, 28/0.1 |
| `--driver lean --connections 8000 --processes 4` | 4,981/38, 201/16, 7.3/0.4 |
| The Go client with `--sample 0 --check=false --surge-rate 750000 --surge-coaches 8`, in the worst second | 47/43, 14/0.2, 20/4.5 |

With `--rate 6e5 --surge-rate 5e6 --duration 12s`, it answered 1.1M/53, 2.1M/22 and 2.7M/10 a second during the surge. The backlog had not drained when those runs ended, 4 s later.
The runs with free syncs are of `850431fc`, with at most 0.1% steal time. A checked run at 2.5M was cut off by our time limit, and gave no verdict.
The last that had one was before all this: its 2,630,773 sampled operations were valid.

## After the deadlock was fixed

The runs above are from before the fix of B370, which gave followers' entries their own goroutine again. So we timed `bb541e7c` by turns with `35f38e82`, on another machine of 32 cores.

| 2.5M a second for 60 s | Write p50, ms | Write p99 | CPU an operation, µs | Steal time |
|---|---|---|---|---|
| `35f38e82` | 5.5, 4.9, 4.4 | 12.6, 11.5, 9.7 | 5.05, 4.80, 4.53 | 1.0%, 0.1%, 0 |
| `bb541e7c` | 4.4, 4.1, 4.0 | 14.2, 9.7, 9.5 | 4.92, 4.65, 4.56 | 0.2%, 0.1%, 0 |

The median wait is shorter, and the p99 is no different beyond the noise. Lending and scrubbing have cost the main job nothing that shows here.

Each run of `bb541e7c` was followed by `tappet bench --journeys 0.2 --cores-per-node 4 --duration 10s --check-afterwards`. The write p99 was 8.2, 9.2 and 8.2 ms, and each history of 5.8M operations was valid.
A journey's hold took 1.9 times as long as one on a single train at the median (5.0 ms against 2.6), and had a p99 of 10.0, 10.8 and 9.6 ms.
