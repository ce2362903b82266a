# The figures for the release, and a last round of tuning

Most figures in [docs/performance.md](../docs/performance.md) were from earlier builds, or from runs of 4 s on a crowded host. So we measured them again.
Each section is from its own virtual machine of 32 cores (AMD EPYC), under `taskset -c 0-30`. No run is left out. A run is written as its write p99 in ms / steal time in %.

```sh
lean() { tappet bench --driver lean --connections 5 --clients 200000 --cores-per-node 5 --groups 20 "$@"; }
capacity() { go run -C compare . capacity --cores-per-node 5 --groups 20 "$@"; }
unchecked="--sample 0 --check=false"
```

## Beside Redis

`6ad0c6f4` and Redis 8.8 took turns. The rows of 6 s are `capacity --duration 6s SYSTEM zipf=RATES`, and make the plot.

| Thousands a second | Tappet | Redis |
|---|---|---|
| 150 | 5.3/0.6, 3.8/0.1, 4.7/0.1 | 4.8/1.3, 4.2/0.1, 4.0/0.1 |
| 500 | 6.1/1.1, 5.9/0.1, 5.8/0.1 | 6.1/0.1, 5.6/0.1, 5.8/0.1 |
| 1,000 | 10.5/1.4, 6.8/0.2, 6.0/0.1 | 7.7/0.1, 7.5/0.2, 6.5/0.1 |
| 1,250 | | 37.9/0.2, 11.3/0.1, 9.2/0.1 |
| 1,500 | 22.3/7.2, 9.7/0.3, 7.0/0.1 | 1073/0.4, 373/0.1, 453/0.2 |
| 2,000 | 22.7/9.0, 14.0/0.4, 8.1/0.1 | |
| 2,500 | 97.8/11.6, 45.1/0.2, 10.3/0.1 | |
| 3,000 | 522/4.8, 533/0.3, 21.0/0.1 | |
| For 60 s: Tappet at 2,500 by `lean`, and Redis at 1,000 | 41.2/5.0, 13.5/0.2, 15.4/0.2 | 10.0/0.9, 7.8/0.1, 8.0/0.3 |
| With `wait=1e5` | | 13.4/1.6, 8.9/0.1, 9.4/0.1 |

**So 2.5M was not within 10 ms in any run,** though `bb541e7c` had [14.2, 9.7 and 9.5](failover-under-load.md) on another machine. We did not run the two builds in turn, so we cannot rule out that the build is slower.
But the generator was late too, by 2.9 and 3.3 ms at p99 in the quiet runs against about 1.6 then, which points to the machine. The manual now leads with 2M.

## Checked, and under faults

These are of `57dba326`.

| | Runs |
|---|---|
| `lean --duration 60s --rate 2.5e6 --sample 0.01 --check-afterwards` | 78.8/1.9, 15.6/0.1, 13.8/0.1 |
| `lean --duration 60s --rates 2e6` | 22.4/2.4, 7.6/0.1, 7.3/0.1 |
| `capacity --duration 15s tappet train=6e5 key=6e5` | 15.0/0.2, 10.1/0.1, 7.9/0.1; 12.4/0.1, 6.4/0.1, 6.3/0.1 |
| `lean --duration 12s --rate 2e6 $unchecked --event kill`, ms until drained | 258/0.1, 290/0.2, 163/0.2 |
| `--event pause` | 1,042/0.2, 1,300/0.1, 938/0.1 |

The lean driver resends nothing, so a kill left 10,000 to 15,000 writes with an unknown outcome, and a pause 60,000.

**Each checked history had 13,421,408 operations, and was valid.** No request failed, and no seat was sold twice.
An earlier try had been cut off with no verdict, and we suspected that the checker was stuck on the hottest key. We could not make that happen, so the tool is unchanged.
These runs took 94, 84 and 84 s in all. On the tuning's first machine, runs of 5, 15 and 30 s took 16, 30 and 60 s, and were valid too (19.2/5.2, 11.6/0.5, 438/9.6).
So stolen time can make a run take twice its load's length. The earlier try's host was probably as crowded as for the runs beside it, and its limit too short.

## Other loads

These are of `57dba326` too.

| | Runs |
|---|---|
| `lean --duration 60s --rates 1.5e6 --tokens` | 12.6/1.8, 14.1/0.4, 13.6/0.1 |
| `lean --duration 30s --rates 1.5e6 --groups 60` | 52.2/11.6, 11.1/0.2, 11.6/0.1 |
| `lean --duration 30s --rates 1.9e6 --down 1` | 1,630/24, 11.3/0.1, 9.2/0.1 |
| `lean --duration 5s --connections 8000 --processes 4 $unchecked` | 95.2/0.1, 11.2/0.1, 18.2/0.1 |
| `tappet bench --cores-per-node 5 --groups 20 --duration 9s $unchecked --surge-rate 750000 --surge-coaches 8`, the worst second | 58.1/41, 10.7/0.1, 11.5/0.1 |
| `TMPDIR=/dev/shm capacity --duration 4s tappet zipf=2e6,2.5e6` | 1,778/52, 5.5/0, 7.0/0.1; 2,441/45, 8.4/0, 21.4/0.1 |
| Redis likewise, with `--redis-shards 15` | 471/42, 4.4/0.3, 7.5/1.0; 1,196/40, 9.5/1.1, 8.2/1.1 |

Part of [the survey](features.md) ran here too, by `compare features --cores-per-node 5 --ways redis,rueidis --duration 1s`. These are thousands a second.
It is a closed loop, so small commands measure the wait more than the capacity. It does not report steal time, but the host was crowded around the first run.

| | Redis | Tappet |
|---|---|---|
| get | 590, 589, 540 | 535, 535, 550 |
| set | 406, 388, 329 | 406, 421, 331 |
| map-500 | 23, 26, 21 | 22, 24, 21 |
| script | 246, 337, 262 | 212, 261, 256 |
| script-loop | 122, 170, 146 | 21, 32, 29 |
| multi | 173, 313, 254 | 233, 387, 292 |
| hash | 234, 515, 376 | 340, 528, 427 |
| zadd-500 | 6.3, 10.7, 9.0 | 1.1, 1.1, 1.1 |
| list | 365, 360, 388 | 392, 415, 391 |
| xadd | 100, 372, 309 | 111, 381, 321 |
| set-16KiB | 8.5, 18, 15 | 12, 13, 11 |

Overload, bulk loads, journeys and moving slots were not timed again.

## The tuning

Profiles are from two busy cores. The timings of 32 cores are from two more machines, on the second of which `28531bb6` took turns with the changes.

**Backups.** The tool passed 170 MB through a heap of a few megabytes, and copied each chunk several times as it grew.

| 2M seats | The tool's CPU on two cores, s |
|---|---|
| Before | 2.78, 2.37, 2.41 |
| Only copying a long reply once | 2.22, 1.97, 2.08 |
| Only 64 MiB more room for garbage | 1.80, 1.68, 1.61 |
| Both, which we kept | 1.55, 1.57, 1.66 |

On 32 cores, six backups each took 1.62 to 1.85 s before, and 1.37 to 1.59 s after. The tool still makes a connection for each chunk of 256 KiB, and copies three groups at once.
Those are the next things to try. We left them because the tests of faults in a backup are built around them.

**Scripts on one train** (`lean --scripts 1 --one-group --reads 0 --seats 100000 --connections 4`). In runs of 5 s, `3c53905a` had:

| 50,000 | 75,000 | 100,000 | 125,000 |
|---|---|---|---|
| 8.0/0.2, 3.6/0.2, 14.0/3.8 | 5.1/0.1, 9.2/0.1, 39.9/9.1 | 59.4/0.2, 17.8/0.2, 95.2/0.6 | 52.7/0.2, 93.7/0.1, overloaded/0.8 |

The profile is flat, and the script is about three quarters of the loop's time. About a tenth looked like cache misses on requests that had waited in a lane.
So `9095f759` fetched those ahead. On one overloaded core, the p99 fell from 258, 449 and 1,344 ms to 122, 156 and 69.
**On 32 cores it gained nothing, and we removed it.** At 100,000 for 10 s, the p99 was 19, 59, 142, 112, 81 and 28 ms without it, and 41, 54, 22, 115, 236 and 561 with it.
The median is 3 to 5 ms in most runs, so the loop keeps up on the whole, and falls behind in spells. We did not find what begins one.

**The proxy** ([measure.sh](../internal/lab/e2e/plain/measure.sh), with 20 groups) carried 470, 420 and 470 thousand reads a second in 200 pipelines of 16, but used only 2.4 of its four cores.
That load waits for its replies. In pipelines of 64 it carried 726, 665 and 532 thousand. Nothing in the proxy was changed.

**Feeds** (`go test ./internal/lab/e2e/feeds -run XXX -benchtime 1x -nodes 5`).

- `-bench Delay -trains 2000 -rate 27000 -reads 4.55` had a write p99 of 85/0.9, 87/2.0 and 91/1.1. We guessed that the clients' process was to blame.
  But with `-cores-per-node 4 -gogc 1000`, which keeps it apart and makes its collections rare, that was 453/0.2, 57/0.5 and 126/0.2. The median only fell from 15 or 16 ms to 11 to 13.
  In a profile of one node, the clients' loop took the most time, mostly in system calls.
- `-bench Wave -rate 1000 -cores-per-node 5` had a worst second of 22.8/0.1, 31.0/0.2 and 31.1/0.1, and reported all 300,000 expiries within 4.5 s. The earlier 42 to 64 ms were from three shared cores, and no code changed.

## Is the release slower than the build before it?

No difference shows. `3c53905a` once had 14.2, 9.7 and 9.5 ms at 2.5M, so we ran it by turns with the release on one more machine (`lean --duration 60s --rates 2.5e6`).

| Build | Write p99 in ms / steal time in % | CPU an operation, µs |
|---|---|---|
| `3c53905a` | 16.8/3.1, 14.7/0.6, 10.3/0.1 | 5.3, 5.3, 4.8 |
| `b96e0245` | 22.5/2.9, 9.7/0.1, 12.9/0.2 | 5.3, 4.7, 5.1 |

## A summary

Steal time was over 1% in the runs in *italics*. CPU is that of all servers, in the median run. Reads wait about as long as writes.

| Requests a second | Seconds | Write p99 of each run, ms | CPU an operation, µs |
|---|---|---|---|
| 2M | 60 | *22*, 7.6, 7.3 | 5.2 |
| 2.5M | 60 | *41*, 14, 15, *23*, 9.7, 13 | 5.1 |
| 2.5M, checked | 60 | *79*, 16, 14 | 4.8 |
| Redis, 1M | 60 | 10, 7.8, 8.0 | 7.9 |
| Redis, 1.25M | 6 | 38, 11, 9.2 | 6.9 |
| Redis with `WAIT 2`, 100,000 | 6 | *13*, 8.9, 9.4 | 44 |
| The peak of 150,000 | 6 | 5.3, 3.8, 4.7 | 28 |
| Redis, the peak | 6 | *4.8*, 4.2, 4.0 | 29 |
| The peak, on 40,000 connections | 5 | 95, 11, 18 | |
| 1.5M with a token on each write | 60 | *13*, 14, 14 | 7.0 |
| 1.5M on 60 groups | 30 | *52*, 11, 12 | 7.0 |
| 1.9M with a node down | 30 | *1,630*, 11, 9.2 | 4.8 |
| 600,000 on one train | 15 | 15, 10.1, 7.9 | 4.6 |
| 600,000 on one key | 15 | 12, 6.4, 6.3 | 4.5 |
| 75,000 scripts on one train | 5 | 5.1, 9.2, *40* | 30 |
| 2M with free syncs | 4 | *1,778*, 5.5, 7.0 | 5.2 |
| Redis likewise, on 15 shards | 4 | *471*, 4.4, 7.5 | 11 |

A checked run records 13.4M operations, on 1% of the coaches and on some hot ones, the hottest among them. All three histories were valid.

## The targets that the release missed

| Target | Measured | Bottleneck |
|---|---|---|
| 10 ms at 2.5M, or at 1.5M with tokens or 60 groups | 11 to 16 ms, in all quiet runs but one | Brief stalls; when last traced, Go's collector and new memory |
| 10 ms at 100,000 scripts a second on one train | 18 to 142 ms | One core runs a node's scripts, and is nearly full |
| 10 ms on one train, on one key, or with a node down | Met in some runs | Not traced |
| 10 ms on 40,000 connections | 11 to 95 ms | Not traced |
| 10 ms at the peak with feeds and 10,000 readers | 57 to 453 ms | Probably each reader's system calls, on one thread a node |
| 25 ms while 300,000 holds expire into feeds | 23 to 31 ms | Probably reaping, which shares the writes' loop |
| 500,000 reads a second through a proxy of four cores | 420,000 to 470,000 | Waiting: pipelines of 64 in place of 16 give 530,000 to 730,000 |

## Failures and surges, in short

At 2M, the backlog drained 0.16 to 0.29 s after a node was killed, and 0.9 to 1.3 s after it froze. The targets are 0.25 and 1 s.
In a rush of five times the peak onto eight coaches, the worst second's p99 was 58, 11 and 12 ms.
