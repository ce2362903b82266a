# The load of a real backend

**The problem.** Our headline of two million requests a second came from 25 deeply pipelined connections with no TLS. A model that tried the store as a booking backend would use it got about a twentieth of that.
We could not work on that gap without a benchmark that shows it, and that Valkey can run too.

## What it is

`tappet bench backend` is [package backend](../internal/lab/backend). It has 10,000 connections with TLS and a login, each with one request at a time, and sends at random times whether or not it has been answered.
There are 4,000 trains of 512 seats on six legs, with a Zipf exponent of 1.1. Other trains become the popular ones every 10 s.
A fifth of the requests are scripts of four to nine commands, which hold a party on several legs, confirm it or release it. The rest are `HGET`, `HMGET` and `GET`.

| Choice | Why |
|---|---|
| A pool's connections are used in turn, and not last in, first out | A backend is many small processes, so all of its connections are busy. With a stack, a few hundred would carry the load and the rest would cost nothing. |
| The oldest sale of a train is refunded once it has 64 bookings | The most popular train gets thousands of scripts a second. It would be sold out in the warm-up, and the run would time refusals, which cost a quarter as much. About nine scripts in ten now change something. |
| Each train has a version, which its scripts raise and return | It gives the checker the order of the writes. Real backends often have one, for caches. It costs one more command in each script. |
| Its own loop on `net/poll`, with no goroutine for a connection | An echo server with a goroutine for each connection had cost 18 µs a request, against 13 with epoll. |

We did not extend `lab/load`. That has one key for each seat, customers that are coroutines, and a history for the general checker, which has no model of scripts on hashes.
The two share the report, the meter, the events and the search for a capacity.

## Checking every answer without a search

The general checker costs 10.7 µs an operation, so the pipelined load checks a sample of 1%. Here the versions make a search unnecessary.
A run keeps 48 bytes for each request. Afterwards the checker replays each train's changes in the order of their versions, which must have no gap and no repeat.
It then goes through the requests in the order sent, and gives each the earliest version that explains its answer and is not before that of any request which had already returned.
That is exact for one train, and linearizability holds for all if it holds for each. A read is compared by a hash of its whole reply, so every byte counts.

A script with no answer is never resent, and its booking is not used again. After the run, the booking's record says whether it ran, and at which version.
The check therefore still works through kills and pauses. It does not read the trains back at the end, so it would miss the loss of a train's last writes if nothing touched that train again.

## Giving Valkey its best

Valkey 9.1 has five primaries with two replicas each, on the same five sets of four cores. It syncs every write, never rewrites its log, and waits for no replica.
Our first runs gave the I/O threads to its replicas too. Those spun on the primaries' cores, and it missed 10 ms even at 50,000 a second. That was our mistake, and would have flattered us.

These are its write p99s in ms, from one run of 6 s each, with the threads on the primaries alone.

| Requests a second | 15,000 | 25,000 | 35,000 | 50,000 | 75,000 | 100,000 |
|---|--:|--:|--:|--:|--:|--:|
| No I/O threads | 2.9 | 4.0 | 16 | 65 | 696 | 1,516 |
| `io-threads 2` | 2.9 | 4.5 | 5.7 | 8.4 | 16 | 55 |
| `io-threads 3`, with up to 4% steal time | 3.7 | 5.3 | 7.0 | 13 | 15 | 22 |
| `io-threads 4` | 2.9 | 5.9 | 40 | 471 | 856 | 758 |
| None, and ten primaries | 2.8 | 3.9 | 11 | 21 | 164 | 205 |
| None, and 2,000 connections | 2.5 | 3.3 | 6.3 | 51 | 149 | 153 |

Two is the default of `compare backend`. Three is close, and may be better on a quiet machine at higher rates, so a claim of a ratio should try both.

## The first figures

These are write p99s in ms, on five nodes of four cores with one disk. Each figure is one run, on a virtual machine that did nothing else.

| Requests a second | 35,000 | 50,000 | 60,000 | 75,000 | 80,000 | 100,000 |
|---|---|---|---|---|---|---|
| Tappet, 8 s | | 4.8, 4.3 | | 7.3, 6.4 | | 183, 11 |
| Tappet, 60 s | 5.3, 4.3, 4.8 | 75, 7.6, 338 | 87, 635, 210 | | falls behind in all three | |
| Release 1.1.0, 60 s | | | 545, 643, 210 | | falls behind in all three | |
| Valkey, 60 s | 7.2, 6.4, 11 | 12, 12, 13 | | | | |

The runs at 60,000 and 80,000 took turns with those of 1.1.0 and of Valkey. Tappet's at 35,000 and 50,000 were made later, on another machine. The one of 338 ms had 3% steal time, and two of its requests failed.

**Our wrong guess** was that a short run gives the capacity. Eight seconds said 75,000, and a minute says between 35,000 and 50,000. A short run sees only one set of popular trains, and a minute sees six.
We thought that one of the six put several of the busiest trains on one node, whose single client thread is then full. The medians stay near 3 ms while the p99 goes to hundreds, which fits. That was wrong: [our own balancing of leaders was the cause](balancing-by-cost.md).
Valkey's slots are placed differently, so it may have had better luck with the same trains. A claim of a ratio needs other sets of popular trains as well, which `--trains` gives.

The servers spent 80 to 130 µs of CPU on a request at these rates, against a floor of 11 to 13. The generator takes 24 to 28 µs at 160,000 a second and above.

## With several loops

These runs of 60 s came after [the client loops](client-loops.md), [the engine's changes](engine-under-a-backend.md), [the new Lua engine](lua-engine.md), [the arena](arena.md) and [balancing by cost](balancing-by-cost.md), which also found why long runs had failed.
The build was 48ba45a5, and the two systems took turns on one machine. Its host was starved for much of the time, so each write p99 in ms has its steal time in brackets.

| | First | Second | Third | µs of CPU a request |
|---|---|---|---|---|
| Valkey, 50,000 a second | 672 (48%) | 106 (32%) | 11.2 (0.5%) | 156 to 176 |
| Tappet, 150,000 | 2,056 (32%), and 56,581 requests failed | 8.6 (2.9%) | 38 (22%) | 59 to 61 |
| Tappet, 200,000 | 15.6 (1.5%) | 1,106 (25%) | 19.1 (1.3%) | 52 to 53 |

So on a quiet host Tappet holds 150,000 and not 200,000, and Valkey just misses 50,000, as it did before. That suggests a ratio of three, but rests on one quiet run of each, and Valkey had only two I/O threads.
The floor is still 11 to 13 µs. Of our 52, about 24 is what five nodes spend whatever the load, and 28 comes with each request.
