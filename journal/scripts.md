# Lua scripts

**The problem.** Without scripts, 200 buyers of the best four seats took 110 round trips and 8 s each, and lock libraries could acquire but not release.

This page tells of our time with the engine Lunar. [lua-engine.md](lua-engine.md) has the engine that replaced it.

All figures here are from a shared 32-core machine with a load average of 50 to 200, so trust ratios more than times.

## The engine and its guards

gopher-lua computes `a,b=b,a` wrongly, and C Lua translated to Go cannot stop a backtracking pattern. Lunar is right and can, but it checks its limits only in
some places: recursion ignores its deadline, and one `string.rep` can take a gigabyte. We do not patch it. Each script is rewritten to call Go often, and the functions that build strings are wrapped.

| µs a call, commands included | Valkey 9.1 (`usec_per_call`) | Tappet (`BenchmarkScripts`) |
|---|--:|--:|
| Release a lock | 3.0 | 6.4 |
| Confirm a hold | 3.6 | 9.8 |
| A sliding window | 6.7 | 16 |
| The best of 1,000 seats in a string | 141 | 654 |
| An empty loop of 1,000 | 8.7 | 89 |
| `fib(15)` | 81 | 497 |
| Format, substitute and sort 100 strings | 68 | 624 |

A poll is a call of Go, which is most of an empty loop's cost. Counting in Lua, and calling Go only on every few passes, was considered and not built:
one addition can parse a numeral of 1 MiB, so it would multiply the overrun too. That table is from before the tuning below.

## Tuning a short script

The profile of a short script is flat. An empty one takes 2.2 µs, mostly to build `KEYS` and `ARGV`, and each of the 25 or so calls between Lua and Go takes 80 ns.
These are medians of twelve alternating runs of `BenchmarkScripts`, in µs, on a machine so busy that runs differed by 20%.

| | The benchmark's write | Release | Confirm | Limiter |
|---|--:|--:|--:|--:|
| Before | 8.1 | 6.7 | 8.7 | 15.2 |
| Local copies of globals, and `redis.call` rewritten to call Go directly (not timed apart) | 6.7 | 5.5 | 6.8 | 12.7 |
| And short strings cut from one block | 6.8 | 5.5 | 7.1 | 13.2 |
| And Lunar's collector run an eighth as often | 5.8 | 4.9 | 6.5 | 13.0 |

The last two were not kept, since a second set of runs showed no gain from either. On a single node under `tappet bench`, the loop's time for a request fell from 10.6 to 9.4 µs, and the script's part from 8.0 to 6.1.
What is left is Lunar's own cost of a call. To halve it would take another engine, or a compiler of our own for simple scripts.

Going by the wall clock first made 200 buyers a quarter slower on contended cores (medians of 164 to 201 ms, against 129 to 168). A quick script that lost its core for 4 ms passed for a slow one, and began a rest.
Under 20 ms, a script now counts as slow only if its run before was too. Two runs then gave 124 and 152 ms, against 187 and 123 before the wall clock.

Of 50,000 random programs, 5 differed from Valkey. All were the 17th digit of a number that was passed to a command, where either spelling reads back the same.
The comparison also found that `gsub` failed without a count, and that `#` of a table with holes differs, which Lua leaves open.

## Tokens, compiling and scripts with no keys

A connection turns `EVAL` into `EVALSHA`, and attaches the script to the batch. So the fingerprint needs no special case, the token is looked up before the script, and eviction cannot fail a request that is under way.
Compiling happens on a goroutine while the connection waits. A script with no keys runs there too, until it first names a key; that gives its slot without any new kind of redirection.

The forwarder always sends the source. That costs a SHA-1 and the bytes, and is not measured for long scripts. The Go client sends the SHA, and the source under the same token after `NOSCRIPT`.

## A flood of slow scripts

Eight connections pipeline for 6 s, in seven ways. Five of those are slow scripts on the loop.

| Step | Of those five, floods that moved a leader |
|---|--:|
| Only the limit of 100 ms | 5 |
| Package `pace`: a turn ends after 4 ms of work, and slow requests rest for as long as they ran | 5 |
| `leading` no longer takes that time for a fault of the node | 1 |
| A connection is remembered as slow for 10 s, and not 1 | 1 |
| A script that has never run counts as slow | 0 |

We had expected pacing to be enough. It cut another client's longest wait from about 450 ms to under 200, but the node still handed its groups over, and the flood would have followed them.
The last to go was a flood of different scripts, each of which looked quick, so that the node never rested.

Rejected without building: admitting requests in `front` by an estimate, which a script that is quick by turns defeats; and queueing in the group, where everyone else waits behind the flood.

The simulator then found that time in a lane came on top of the group's 1.8 s, which broke the promise of an answer in 2 s. It now counts towards the deadline, so deadlines are in order only within a connection.

**Time was first measured by the wall clock,** forgiving long gaps. On a starved machine, one-line scripts then ran out of time. Counting only processor time mended that, but then one flood in 14 moved a leader again, with a wait of 557 ms.
The likely cause is that turns were much longer than their scripts reported. Now a stretch counts for up to twice the processor time used in it, and `leading` is told the real length of such turns. Of 28 floods since, at a load average of about 40, none moved a leader.
That did not last either: [B225](bugs/225-slow-scripts-on-a-starved-node.md) has the present rule.

## Real libraries that we had not studied

Seventeen checks with 15 libraries from npm, none of which had been used to choose the commands, ran against three nodes, with Valkey 9.1 as the control. They were run by hand, with no faults.
The libraries were redis-semaphore (three checks), @sesamecare-oss/redlock, ioredis-lock, bottleneck, async-ratelimiter, rolling-rate-limiter, rate-limit-redis, connect-redis, keyv, bull, bee-queue, rsmq, node-resque, groupmq and redis-rank.

| | Tappet | Valkey |
|---|---|---|
| One address | 17 of 17. rsmq needs a numbered database, since it passes times as keys | 17 of 17 |
| Cluster clients, which 15 checks can use | all 15 in four runs of six | all 15 in two runs of five |

The failures with cluster clients were bull and groupmq, and both failed on Valkey's cluster too. One sends a check of readiness on a connection that has subscribed, and the other loads its scripts on one node only.
Every command that the 54 earlier checks were seen to send exists. Those checks themselves were not run again.

## The targets

| | Target | Measured |
|---|---|---|
| 200 buyers each get the best four of 1,000 seats (`BenchmarkTwoHundredBuyers`) | median under 100 ms | 111 ms at first; 90 ms with locals in place of globals, which is within this machine's noise. After the tuning, 59 ms on a single node, and 124 to 187 ms with five nodes and the buyers on three busy cores |
| `tappet bench --scripts 1 --one-group --reads 0 --seats 100000` | 100,000 a second at a p99 of 10 ms | **missed:** 50,000 at 42 ms, and at most 73,000, before the tuning |

Both were then timed on a machine of 32 cores, with five nodes and the builds in turn. The second load ran for 8 s, unchecked, with under 1% of steal time.

| In ms | `e235098a` | `67a8455b` |
|---|---|---|
| 200 buyers, the median | 91, 87, 113 | 93, 88, 184 (the last with stolen time) |
| 50,000 a second on one train, the p99 | 67, 52, 53 | 31, 24, 49 |
| 100,000 a second, the p99 | 180, 3,097, 1,491 | 295, 1,393, 283 |

So the first target is just met, with no gain from the tuning, and the second is still missed. At 50,000 the median is 3 ms, so the p99 comes from stalls, which we have not traced.
`bench --rates` refuses `--scripts`, so each rate was a run of its own.

At about 9 µs a request, the second needs the whole of a leader's loop. It takes a cheaper script, or a loop that does nothing else.

## What a short script costs, beside Valkey

**The problem.** A rush sends every attempt to one leader as a script, and a call cost about twice what Valkey's does. The target is 1.25 times. **It is still missed:** the ratio fell from 1.5–2.6 to 1.2–2.2, and only a hold that wins may be within it.

`BenchmarkShortScripts`, in `internal/lab/e2e/scripts`, runs scripts through a leader's runner and overlay, and commits them in entries of 16. It reads Valkey 9.1's `usec_per_call` for the same calls.
It leaves out the group, tokens, the log and the network, and its data fits in the cache.

These are medians of nine alternating runs, in µs, with the range. The machine was so busy that the same build differed by up to two times, so the ratios are rough. Valkey's hold that wins had medians of 21 and 22 in two earlier sets, which would make that ratio 1.4 or 1.5.

| | Before | After | Valkey | After, to Valkey |
|---|--:|--:|--:|--:|
| `return 1` | 2.6 (1.4–3.0) | 2.6 (1.5–3.1) | 1.4 (0.9–2.2) | 1.9 |
| A hold that wins | 40 (37–44) | 31 (21–34) | 26 (20–33) | 1.2 |
| A hold that loses | 15 (12–17) | 13 (9.1–14) | 8.5 (5.9–13) | 1.5 |
| Confirm | 18 (17–21) | 14 (8.2–14) | 9.7 (8.5–11) | 1.4 |
| Release | 28 (22–30) | 23 (19–24) | 13 (11–14) | 1.8 |
| Unlock | 5.8 (3.6–6.2) | 5.4 (3.3–6.9) | 3.9 (3.5–4.0) | 1.4 |
| A rate limiter | 17 (13–18) | 15 (10–16) | 9.0 (7.3–10) | 1.6 |
| BullMQ's `addStandardJob` | 75 (65–81) | 64 (41–72) | 29 (21–36) | 2.2 |

### Each step

Times could not tell one step from the next, and the machine has no counters. So these are thousands of instructions for a call, from `valgrind --tool=cachegrind`, with `GOMAXPROCS=1 GOGC=off GODEBUG=asyncpreemptoff=1`.
Each is a run of three rounds less a run of one, and less the holds that prepare its data. They include applying the effects, but not Go's collector. Differences under 2% are noise. Each row adds to the one above.

| | Empty | Wins | Loses | Confirm | Release | Lock and unlock | Limiter | BullMQ |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Before | 15.5 | 278 | 104 | 116 | 187 | 74 | 109 | 464 |
| A result's array goes out in one call | 15.6 | 260 | 85 | 98 | 170 | 76 | 109 | 467 |
| A command is one call of Go, with no Lua around it | 15.4 | 255 | 84 | 92 | 162 | 74 | 105 | 464 |
| A reply's array comes in by one call | 15.6 | 242 | 79 | 92 | 163 | 74 | 105 | 461 |
| The overlay orders a collection's changes only when asked | 15.6 | 225 | 78 | 86 | 158 | 74 | 102 | 452 |
| The overlay remembers its last committed key | 15.6 | 219 | 78 | 87 | 151 | 74 | 97 | 443 |
| A ballast spaces out Lunar's collections | 14.7 | 215 | 74 | 85 | 147 | 73 | 96 | 419 |
| Cheaper wrappers of `insert`, `sub`, `find` and `match` | 14.8 | 215 | 73 | 84 | 147 | 73 | 96 | 419 |

- The last step does nothing for these scripts. A loop of `table.insert`, `string.sub` and `string.match` took 13% fewer instructions.
- The largest gain was in no plan. To return `{1, version}` took about 25 calls, which looked for special fields past a metatable that was not there.
- We expected much more from the second step. Lunar's quick way into Go is still dear.
- The earlier trial of a rarer collector was judged by times, which could not show 5%. The ballast has costs: a few milliseconds for a process's first script, 1 MiB of memory, and 1 MiB more of garbage in each sandbox.
  A longer pause was rejected, since Lunar checks its limit only when it collects.
- An array of up to 256 short items now has a table of its exact size. After `t[4] = nil` in one of five items, `#t` was 3, and is now 5 as in Valkey. Lua leaves that open.
- Eight seeds of the simulator told the same stories before and after, line for line.

Not built: lazy `KEYS` and `ARGV`. Filling them is 3 to 7% of a call, most scripts read them all, and each read would then be a call of Go. Checking a command and its slot is about 2%, so that was left too.

### What remains

These are thousands of instructions, by the function that ran them.

| | Wins | Loses | BullMQ |
|---|--:|--:|--:|
| Lunar's loop over instructions | 13 | 7 | 32 |
| Lunar's calls, returns and access to arguments | 54 | 22 | 104 |
| The rest of Lunar: strings, tables, closures and its collector | 24 | 16 | 59 |
| Our natives and the watchdog | 9 | 4 | 18 |
| Commands and replies | 22 | 7 | 30 |
| The overlay and the state, with applying | 58 | 8 | 97 |
| Go's runtime and library: allocating, copying and comparing | 34 | 10 | 79 |

**The roofline** for any change of engine is the commands' own work. That is the two rows for commands and the state, and perhaps half of Go's: about 45% of a hold that wins, 27% of one that loses, and 40% of BullMQ's.
So a free engine would cost 0.4 to 0.9 times Valkey's whole call. To reach 1.25, everything on Lua's side must become about a quarter cheaper for a hold that loses, and nearly four times cheaper for BullMQ. These are estimates, which take time to follow instructions.

### What this says about the next design

- **A cheaper bridge is nearly spent.** Our natives are 4 to 5% of a call. The cost is inside Lunar, whose calls take three to four times as much as its loop over instructions.
  Each call of Go looks at a context's channel twice, defers a recovery and validates a token, and each read of an argument validates the frame again.
  `type`, `select`, `unpack` and each step of `ipairs` pay that too, and so does each poll. The rewriter could still turn `ipairs` into a numeric loop, which we guess at 3%.
- **Another engine** helps only if Go may build and read its tables, and if it has a cheap hook for limits. Without the first, `cjson` and `cmsgpack` make a call for each token, as they do now. Without the second, the polls stay. None was measured here.
- **Compiling to Go closures** would remove the row for calls. A poll becomes a decrement, `redis.call` and the standard functions become direct calls, and Go's collector replaces a second one.
  BullMQ's scripts also make all of their local functions anew in each call, which was a quarter of the bytes that they allocated, and a compiler could do that lazily.
  We would then own Lua's semantics, its patterns and the accounting of memory. The comparison of random programs with Valkey is there to check them. This is the only one of the three that looks able to reach the target for every script, and it is not measured either.
- Whatever the engine, searches of a leaf (`leaf.skim` and `leaf.element`) are the largest cost in the state, at 6% of a hold that wins. `HDEL` still orders its collection's changes, just to learn whether it has removed the last field.
