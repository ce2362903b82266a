# Figures of the earlier data path

This code no longer exists; [docs/performance.md](../docs/performance.md) has what holds now. The figures are of `82136a4` unless said otherwise,
with the targets of that time and [a slightly different mix of writes](booking.md#making-the-load-use-it).

## The peak, for 40 s

| | Write p50, ms | p99 | p99.9 | Worst second's p99 | CPU an operation, µs | Steal time, % |
|---|---|---|---|---|---|---|
| `589fa22`, before first attempts were marked | 2.5, 3.2, 2.5 | 6.8, 15.7, 6.7 | 13, 34, 13 | 11, 42, 11 | 30.5, 30.4, 30.8 | 0.7, 15, 0.5 |
| `fde404a`, the earlier data path | 4.0, 4.3, 3.9 | 8.3, 13.9, 8.5 | 13, 27, 13 | 11, 31, 12 | 42.0, 41.0, 41.9 | 1.8, 9, 0.4 |
| `4551a0f`, the baseline | 4.8, 5.3, 4.9 | 31, 34, 29 | 49, 50, 43 | 52, 47, 37 | 75, 71, 74 | 2.7, 10, 2.6 |

## Against the baseline

Run alternately, 20 s each; [baseline.md](baseline.md) has the commands.

| | Write p50 | p99 | p99.9 | Worst second's p99 | CPU an operation |
|---|---|---|---|---|---|
| `4551a0f` | 5.3, 5.0, 4.8 ms | 35.1, 31.9, 32.8 ms | 72, 51, 49 ms | 86, 45, 50 ms | 75, 76, 76 µs |
| `82136a4` | 3.9, 4.0, 4.0 ms | 7.8, 8.7, 9.1 ms | 15, 15, 18 ms | 12, 12, 15 ms | 41, 42, 41 µs |

Steal time was 0.8 to 2.5% for the first and 0.1 to 0.3% for the second.

## Wait against load

![Write p99 against load for Tappet, Redis Cluster and etcd](img/curves.svg)

`go run -C compare . curves --duration 8s`: write p99, and CPU an operation. It was stopped before etcd's last step, 70,000.

| A second | Tappet | Redis Cluster | etcd |
|---|---|---|---|
| 10,000 | 3.9 ms, 356 µs | 2.2 ms, 190 µs | 15 ms, 1,015 µs |
| 40,000 | | | 74 ms, 395 µs |
| 50,000 | 5.0 ms, 96 µs | 4.5 ms, 76 µs | answers 51,000, with timeouts |
| 150,000 | 8.0 ms, 42 µs | 10.0 ms, 30 µs | |
| 300,000 | 13.6 ms, 26 µs | 15.7 ms, 18 µs | |
| 500,000 | 28.3 ms, 18 µs | 29.6 ms, 13 µs | |
| 700,000 | answers 419,000, with failures | 582 ms, 9 µs | |

**Capacity is missed.** The target is 500,000 a second within 25 ms, and 15 times etcd's most. Tappet takes 28 ms at
500,000, which is ten times etcd's most. We did not look into the collapse at 700,000; given more clients and
connections, the same commit answered 1M a second in the case `overload` below. Steal time was at most 1% for Tappet, 7% for
Redis, and 2% for the etcd rows here.

## Other loads and failures, on the earlier path

`go run -C compare . cases --duration 12s --capacity 500000 NAME…`, one run each. Steal time was under 1%, except for the first three.

| Name | Case | Target | Measured | |
|---|---|---|---|---|
| `stock` | the peak through rueidis | p99 10 ms | 301 ms, with up to 16% steal; 8.0 ms on the quiet Intel machine and 21 ms on an earlier commit, both unchecked | **not met reliably** |
| `connections` | over 40,000 connections | p99 20 ms | 11.6 ms | met |
| `reconnect` | all of which reconnect at once | 5 s | 1.4 s | met |
| `one-group` | 100,000 reads a second on one group | p99 5 ms | 2.6 ms, with 55 reads a round | met |
| `hot-key` | one key at 60,000 a second, on top of the peak | p99 10 ms, others too | 13.8 ms; others 11.2 ms | **missed** |
| `moving` | the busy seats change every 2 s | p99 10 ms | 9.2 ms | met |
| `reads-95`, `reads-30` | 95% and 30% reads | p99 10 ms | 4.9 and 10.4 ms | met, **missed** |
| `parties` | parties of up to six, and coach reads | p99 10 ms | 11.5 ms; worst second 31 ms | **missed** |
| `expiry` | 2M holds end together | p99 10 ms | 7.6 ms | met |
| `kilobytes` | values of 2 KiB, on 250,000 seats | p99 10 ms | 1,253 ms | **missed** |
| `kill`, `kill-two` | the busiest one or two nodes crash | served again in 0.5 s | 0.24 and 0.25 s | met |
| `pause`, `pause-two`, `cut` | they fall silent | 1.5 s | 0.73, 0.87 and 0.79 s | met |
| `stop` | one stops politely, and returns | no failure; worst second 50 ms | none; 10.6 ms | met |
| `slow-disk` | one's syncs take 100 ms | the same | none; 11.4 ms | met |
| `restart` | all five are killed and started | 5 s | 1.8 s | met |
| `overload` | a step to 1M a second | 80% of 500,000 served; back in 5 s | all served, in 1.0 GB; back at once | met |

With 2 KiB values we reckon that five nodes write about 1 GB a second, which is all that their one shared disk takes.
A step to 1M a second is not enough to cause refusals; [overload.md](overload.md) has runs that do.
The rule against overload has changed since these measurements.

## Reads: a majority, or a lease

50,000 requests a second over 1,000 connections a node, so that few reads wait behind a write's reply. The delay comes from the
fault hooks, which cost both sides much CPU and add some delay of their own. One run each.

| Round trip | Reads by | Read p50 | p99 | CPU an operation | Back after a crash | After a pause |
|---|---|---|---|---|---|---|
| 0 | majority (36% steal) | 4.1 ms | 9.6 ms | 180 µs | 0.20 s | 0.79 s |
| | lease | 1.3 ms | 4.0 ms | 175 µs | 1.05 s | 1.14 s |
| 2 ms | majority | 4.8 ms | 7.0 ms | 192 µs | 0.24 s | 0.82 s |
| | lease | 1.2 ms | 3.8 ms | 182 µs | 1.07 s | 1.08 s |
| 30 ms | majority | 37.6 ms | 41.2 ms | 174 µs | 0.35 s | no figure: none failed, but waits never stayed under the 50 ms that bench calls calm |
| | lease | 1.3 ms | 37.6 ms | 168 µs | 1.20 s | 1.31 s |

```sh
echo '{"Serial":1,"Delay":20000000}' > /tmp/delay.json    # two thirds of the round trip, in nanoseconds
go run ./cmd/tappet bench --duration 9s --seats 200000 --rate 50000 --connections 1000 \
  --serve-flag=--unsafe-faults=/tmp/delay.json            # add --serve-flag=--leases, --event kill or --event pause
```

[read-path.md](read-path.md) says why the majority is the default, and what batching saves.
