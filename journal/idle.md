# What an idle node pays for

Among 1,000 nodes on slow virtual machines, one in ten or twenty idled at 5 to 6.8% of a core, and the target is 5% ([scale.md](scale.md)).
The figures here are from one faster virtual machine of 32 cores: 50 nodes, each ten held to four cores by `taskset`, after `tappet init --groups 100` and 10 s of rest.
CPU time and context switches are the first and third fields of `/proc/PID/task/*/schedstat`, over 10 s, for the median node.

## Go's timers

An idle node has about 120 things to do in a second: 50 ticks, and its peers' heartbeats and replies. But it switched threads 550 times, and `perf record -g` gave
Go's scheduler and its monitor thread 59% of the CPU, and the engine 18%. `perf trace` showed why. One of Go's timers is not one wake-up:

- The poller sleeps in whole milliseconds, so it wakes just too early, and again just too late.
- The monitor wakes on time, finds the timer overdue, and polls until it has been run.
- Running it wakes a third thread, in case there is more work, and setting the next may disturb that one again.
- A read deadline that has been put off still wakes them at its old time, and gossip put off ten a second.

The host's speed drifted by more than some steps gained, so the builds ran side by side, three times. Each row includes those above.

| | Switches a second | CPU, against the first row |
|---|---|---|
| before | 557 | 1.1 to 1.6% of a core |
| the loops' timeouts come from a `timerfd`, through the gate that packets already use (`internal/net/poll`) | 293 | 26 to 28% less |
| Go's remaining timers, and gossip's deadlines, end on shared instants (`pause.Beat`) | 262 | 31 to 33% less |
| the view's refresh, ten times a second, uses such a timeout too | 195 | 38 to 40% less |

Refreshing the view once a second gained about as much as the last row, but would have slowed the news of a leader. Packets did not change: about 160 a second for each node.

**The first version made ticks late.** The timers had also kept the monitor awake, and it is the monitor that looks at the network while the only running thread is busy.
With bursts of a million pipelined `PING`s at an otherwise idle node, the server's loop ran alone, and a tick was 117 ms late. Now a loop that has been awake for a millisecond
makes a system call that wakes the monitor. By a throwaway line in the node's loop:

| How late a tick runs | Idle, median | In those bursts, the worst |
|---|---|---|
| before | 0.6 ms | 21 ms |
| first version | 0.09 ms | 117 ms |
| now | 0.04 to 0.09 ms | 10 ms |

## What grew with the cluster

We tried 1,000 nodes on this machine again, and again they had not formed when we stopped them, after a minute. At 250 the median node cost 0.78%, against 0.73% at 50. By reading and timing, we found:

- **The controller** planned the whole cluster every second, which for 1,000 nodes took 5.7 ms and 2 MB (a throwaway benchmark), all on one node. It now plans only when it
  has heard something new or is waiting for a time. It still reads the map and compares a copy: 0.16 ms for the copy.
- **Each heartbeat of gossip** looked at every node's report, on each link. Now it does so only after a change. And a message with many fresh reports wakes the links once.

## Old against new

Alternately, while other work shared the machine:

| | Before | After |
|---|---|---|
| An idle node's share of a core: the median node, in three runs | 1.59, 1.53, 1.75% | 0.86, 1.17, 0.93% |
| The busiest node | 1.77, 1.68, 1.98% | 0.97, 1.37, 1.03% |
| From freezing a node until 16 others' `CLUSTER SLOTS` no longer name it: mean and worst of 24 | 0.83 s, 0.90 s | 0.80 s, 0.90 s |
| `tappet bench --duration 20s`, seven runs, four with `--check=false`: write p99, median and range | 6.8 ms (5.7 to 9.2) | 7.1 ms (6.2 to 9.0) |
| The same: CPU an operation | 31.4 µs (30.5 to 33.3) | 31.6 µs (30.6 to 33.8) |

Most of what is left is the 120 wake-ups and the packets, and to have fewer we would have to slow Raft's ticks or heartbeats.
