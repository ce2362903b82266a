# Every feature beside Redis

Only plain reads and writes had been tuned. `go run -C compare . features` now times 28 loads beside Redis Cluster, in a closed loop, and checks every answer
(of an array, its length and its last item). Both systems keep five copies and sync every write, and Redis waits for no copy. No answer was wrong.

## The survey

**It ran once, for 0.4 s a load, on four cores that all the servers and 1,000 callers shared,** in a busy virtual machine. Differences under about 1.5 times mean nothing.
A run on 32 cores is still to be made. The figures are thousands of requests a second. Redis 8.8 and the plain address were reached by rueidis.

| | Redis | rueidis | Go client | One plain address |
|---|--:|--:|--:|--:|
| get | 212 | 122 | 137 | 71 |
| set | 142 | 76 | 59 | 39 |
| set-alone | 0.4 | 0.4 | 0.4 | 0.3 |
| map-500 | 11 | 8.0 | 5.2 | 2.7 |
| party-6 | 59 | 39 | 48 | 50 |
| counter | 150 | 181 | 127 | 125 |
| script | 77 | 96 | 89 | 52 |
| script-train | 79 | 67 | 62 | 72 |
| script-loop | 105 | 13 | 14 | 9.1 |
| script-json | 64 | 44 | 41 | 29 |
| multi | 49 | 84 | 92 | 58 |
| hash | 84 | 102 | 83 | 66 |
| hgetall-500 | 8.8 | 6.1 | 6.6 | 5.3 |
| sets | 119 | 146 | 120 | 77 |
| sinter-500 | 4.4 | 2.2 | 2.1 | 1.9 |
| zset | 61 | refused | 62 | refused |
| zadd-500 | 3.2 | 0.8 | 0.8 | 0.5 |
| zrange-100 | 83 | refused | 44 | 29 |
| list | 86 | 83 | 78 | 47 |
| xadd | 56 | 85 | 72 | 61 |
| xrange-100 | 24 | 21 | 9.0 | 10 |
| publish | 146 | 110 | 86 | 90 |
| publish-to-20 | 59 | 55 | 50 | 32 |
| set-4KiB | 22 | 19 | 14 | 11 |
| set-16KiB | 11 | 3.8 | 1.8 | 2.5 |
| get-16KiB | 73 | 37 | 31 | 17 |
| bulk-1000 | 0.5 | 0.6 | 0.4 | 0.3 |

| With TLS | Redis | rueidis | Go client | Plain | Redis by go-redis | go-redis | Plain by go-redis |
|---|--:|--:|--:|--:|--:|--:|--:|
| get | 131 | 171 | 146 | 104 | 62 | 39 | 11 |
| set | 13 | 107 | 109 | 74 | 15 | 18 | 8.6 |
| map-500 | 9.2 | 5.8 | 5.3 | 3.1 | 7.8 | 5.5 | 2.7 |
| script | 14 | 84 | 71 | 56 | 25 | 24 | 8.0 |

- **Backups have the worst ratio:** 4 to 5 s, against 0.2 s for `SAVE` on Redis's primaries. Tappet held two to three times the data, and the tool also copies, sums and reloads it.
- Next come loops in Lua (8 times), `ZADD` of 500 members (4 times) and values of 16 KiB (2 to 6 times).
- "Refused" is `TRYAGAIN` or `NOTDONE`. It came only in the two loads that begin with 500 members from every caller at once, so we take it for that burst waiting over a second.
- A node's first seconds under large requests are slow: 40% of its time went to the kernel clearing new pages of the heap. Writes of 16 KiB rose from 3,800 to 10,500 a second once the heap had grown.
  So the survey warms both systems first. That evidently did not last until its own writes of that size.

## What was changed

Each pair is old and then new, in alternating runs. Only the first row was timed alone. The others compare builds with several changes, each on the load that it was meant for.

| Change | Load | Before | After |
|---|---|---|---|
| `KEYS` and `ARGV` are used again | `BenchmarkScripts/bench`, µs; bytes of garbage | 5.8, 6.8, 6.4; 450 | 4.5, 3.5, 4.9; 60 |
| A long reply pays its budget ahead, and the forwarder copies its strings once | hgetall-500 at a plain address, µs of CPU | 701, 640, 607 | 377, 434, 486 |
| | the same by the Go client | 230, 270, 238 | 225, 240, 238 |
| A leaf's search compares every eighth name | zadd-500, ms of CPU | 3.3, 3.2, 3.3 | 2.8, 2.7, 2.7 |
| A backup's data is not base64 in JSON, which was 30% of a profile of a million keys | a small backup, s | 0.65, 0.60, 0.75 | 0.67, 0.54, 0.69 |
| A batch's messages are one parcel | publish at a plain address, µs of CPU | 12.4, 14.4, 13.9 | 11.8, 9.0, 14.2 |

So the last two show no gain beyond the noise. Using `KEYS` again first let a script leave a swollen table to the next one, whose memory then ran out. A test now covers that.

## The missed targets

These ran on 32 cores that did nothing else, three times each, with five nodes of 20 groups. **All are still missed.**

| [measure.sh](../internal/lab/e2e/plain/measure.sh) | af6e1934 | e259cac1, where the forwarder has its own thread | Target |
|---|---|---|---|
| One proxy on four cores, `GET`, thousands a second | 275, 420, 333 | 333, 399, 470 | 500 |
| `SET` | 228, 347, 275 | 307, 333, 347 | |
| `PUBLISH` in 16 pipelines of 100, to nobody | 296, 347, 333 | 333, 333, 399 | |
| The peak: the nodes' CPU a request, direct, µs | 31, 27, 28 | 29, 28, 27 | |
| Behind HAProxy, with 0.6 to 14% of steal time | 70, 72, 71 | 68, 63, 69 | 1.5 times |

The ranges overlap, so the thread's gain of a fifth is weak evidence. We kept it because the forwarder was half of the one loop's time.
The ratio behind HAProxy is now 2.4, and worse than the earlier 1.78, mostly because the direct way costs less on 20 groups.
A pipeline of messages takes about 4.5 ms, so that load waits for commits. Only giving up the retry record would change that, and a resend could then publish twice.

**Scripts on one train** (`bench --driver lean --scripts 1 --one-group --reads 0 --rates …`, before `KEYS` was used again) had a p99 of 20, 5.2 and 8.7 ms at 50,000 a second,
453, 44 and 23 ms at 75,000, and over 220 ms at 100,000. The earlier 24 to 49 ms at 50,000 came by the Go client, with tokens. The stalls were not traced, and the new build has not been timed there.

**The peak with a feed on each of 2,000 trains and 10,000 blocked readers** (`-bench Delay -nodes 5 -trains 2000 -rate 27000 -reads 4.55`) gave readers a median of 8.5, 18 and 13 ms
and a p99 of 62, 183 and 72. The writes' p99 was 72, 210 and 74 ms. One process makes that load and takes its 135,000 replies a second, and we have not told its part from the nodes'.

Waves of expiry with feeds, and what a bulk load does to other clients, were not improved. In the survey, a bystander's p99 under a bulk load was 94 to 146 ms, and 74 on Redis.

## The loser: a Lua interpreter of our own

Commits a442e51b and 7f9bdfd6 have one, which counts time and memory itself and so needs no rewriter. It gave Valkey's replies to 35,000 random programs, and passed 105 of Valkey's 120 scripting tests, where Lunar passes 104.

| µs, one run each | A hold | The best of 1,000 seats | An empty loop | `fib(15)` | 100 strings |
|---|--:|--:|--:|--:|--:|
| Lunar, before today's tuning | 8.2 | 664 | 120 | 433 | 549 |
| Ours | 3.1 | 184 | 14 | 136 | 91 |

It lost because it is 2,800 more lines that are not particular to Tappet, and that we would have to keep right. Its comparison of Lua's constructs with Valkey stayed.
That found one difference under Lunar and the rewriter: `a + f()` may read `a` before an `f` that changes it. Lua leaves that order open, so the test no longer draws it.

## The forwarder's 1.8 s

The fix of [B227](bugs/226-two-faults-of-a-full-run.md) renewed the time of a pipeline that had to be split. But a client may have one timeout for a whole pipeline, and resend it all.
No design can both run any amount of work and answer in time, so the renewal is gone, and what does not fit is refused. B227's smaller batches stay, and so does its test, which on a starved machine now has less room.
