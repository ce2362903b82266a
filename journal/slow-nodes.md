# A node that is up, but short of CPU

Superseded by [giving-way.md](giving-way.md), where lateness is one part of a single measure.

## The problem

Among 100 servers on crowded hosts, the quarter that lost most time to their neighbours answered 84% of writes within 25 ms, and the rest 97% or more ([scale.md](scale.md)). A slow follower is
outvoted, but a slow leader delays its whole share. A node already gave up leading for a bad disk or bad links, and not for this.

## What to go by

It must be something that a node can measure while it leads nothing, or it would never know when to come back. That rules out its requests' waits. Round trips to its peers would do, but would also
mark every node in a distant zone. We chose how late the engine's 20 ms tick runs, which needs no new clock and no I/O. On 25 virtual machines it followed the waits well:

| Mean lateness | 0.3 ms | 0.5 ms | 0.8 ms | 2.3 to 3.1 ms | 18 ms |
|---|---|---|---|---|---|
| Writes over 25 ms | mostly none | up to 1% | 3 to 5% | 11 to 15% | 89% |

A node acts at 1 ms, if a majority of its cell is three times as prompt. So when all are slow nobody moves, and at most two of five stand aside.

## What we tried

**All groups at once** (`85daed7`), as for a bad disk. With twelve busy loops on three of 25 servers, write p99 fell from 422 ms to 12.5, and we thought it done. But a node is also late when it
merely has too much to do. On 100 servers at 15M requests a second, each that stepped aside swamped a neighbour, which stepped aside in turn: 1,348 elections in 15 s, a p99 of 1,516 ms, and 0.4% of requests failed.

**One at a time** (`15598d7`), a group for every 100 ms of lateness. A node that is a little overloaded loses a group or two and is cured; one that is starved loses all within seconds.
The same load on the same machines then took 107 elections, had a p99 of 84 ms and failed nothing. We did not run that load with no giving away at all.

**Resting twice as long after each relapse** (`be004c7`). One slow machine took its groups back after 30 s and stalled again, so we had the rest grow to 8 minutes. Torture rejected that: catching up after a restart counted as
a relapse, and a healthy node led nothing for over a minute. Now only a node that has given a group away rests, for 30 s from the last one, or until the others cannot do without it.

## What it gains

Five nodes on one machine, one of them held to four cores with twelve busy loops (by `taskset`, in a `--binary` wrapper), and `tappet bench --duration 20s --seats 300000`. Alternating runs:

| | Write p99, one starved | The peak, none starved | None starved, `--on-sales 5 --connections 4` |
|---|---|---|---|
| `27c2f22` | 180, 147, 145 ms | 11.9, 7.7, 8.0 ms | 487 (on a busy host), 21, 31 ms |
| `8b09822` | 8.5, 7.8, 10.0 ms | 7.9, 7.3, 8.1 ms | 35, 25, 35 ms |

`8b09822` still doubled its rest, which runs this short never reach. In the last column the new code held no election. Three runs are too few to say whether it is really slower there.

## What is left

A machine that copes as a follower but not as a leader takes all its groups back every half minute, and is slow until it has given some away again. Taking them back one at a time would be better.
