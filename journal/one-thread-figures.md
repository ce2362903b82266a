# Figures from when a node had one thread

This was the page on performance up to `cd4e996`. [docs/performance.md](../docs/performance.md) has what holds now.

The **peak** is 2M seats, 40,000 clients and 150,000 requests a second, 70% of them reads, with a Zipf skew, on 60 groups of
five replicas. Every write has a token and is synced on a majority. The load is open loop: a wait counts from when the
request was due, and a failure counts as never answered. Every run below that was checked ended with a valid history.

All five nodes and the generator share one virtual machine of 32 cores (AMD EPYC) and its disk, on a host with other tenants.
Runs differ by a third from one minute to the next, so compare only what is side by side. [journal/speed.md](speed.md) has the story.

## What the fixes cost

`627b9c8` has [all the fixes](bugs.md), but for changes to a snapshot's timeout. It ran in turn with `8d8a9ea`, three times each, on a machine that ran nothing else.
These runs were not checked. The sections after this one are of earlier builds.

| `tappet bench --check=false`, and | | `8d8a9ea` | `627b9c8` |
|---|---|---|---|
| `--duration 20s`, the peak | Write p99, ms | 6.6, 4.8, 4.7 | 6.4, 5.9, 5.3 |
| | CPU an operation, µs | 30.1, 28.7, 28.8 | 30.5, 30.3, 29.4 |
| | A node's disk, MB | 376, 381, 381 | 382, 380, 382 |
| `--duration 12s --value-bytes 2048 --seats 200000` | Write p99, ms | 50.7, 8.4, 9.5 | 9.8, 9.7, 9.5 |
| | CPU an operation, µs | 34.0, 33.0, 32.7 | 35.3, 34.7, 35.0 |
| `--duration 10s --value-bytes 65536 --seats 2000 --rate 2000 --clients 500` | Write p99, ms | 4.3, 4.0, 4.0 | 5.2, 5.6, 7.5 |
| | CPU an operation, µs | 755, 769, 756 | 773, 862, 844 |
| | A node's memory, MB | 841, 806, 844 | 353, 362, 364 |
| `--duration 10s --seats 200000 --secure` | Write p99, ms | 4.6, 4.6, 5.2 | 4.5, 4.6, 6.9 |
| | CPU an operation, µs | 28.1, 28.1, 28.7 | 29.3, 29.2, 30.1 |
| `--duration 9s --seats 200000 --event kill` | Recovery, ms | 150, 135, 134 | 136, 152, 176 |
| | CPU an operation, µs | 26.4, 25.3, 25.3 | 26.0, 26.8, 26.2 |

By the medians, the fixes cost 5% more CPU at the peak, 12% with writes of 64 KiB, and 4 to 6% in the other cases. The p99 of a write is up to 1.6 ms longer, and a failover 17 ms. Writes of 64 KiB take under half the memory.
Three earlier comparisons, at `afc28e3`, `84b2457` and `ed50dd1`, gave 8%, 2% and 2% at the peak, and 3 to 8% in the others.

Far links pay more, since a window must open first. At round trips of 300 ms, the Go client stores 1 MiB in 1.6 s where it took 0.4 ([B40](bugs/40-large-writes.md#review)).

Some fixes cost availability instead. A single node, `tappet dev` included, waits for an operator after a reboot ([B2](bugs/02-old-founder.md), [B111](bugs/111-dev-vouched.md)).
go-redis leaves some retries to its caller ([B88](bugs/88-a-batch-sent-twice.md)). The hand-over of a quiet group with holds takes 4 ms longer ([B124](bugs/124-hand-overs-and-holds.md)).

## The peak, beside Redis Cluster

Redis Cluster here syncs every write, but waits for no copy, so it can lose writes and answer with old data.
Each number is one run, and the systems ran in turn:

| | Write p50, ms | p99 | p99.9 | Worst second's p99 | CPU an operation, µs | Steal time, % |
|---|---|---|---|---|---|---|
| **10 minutes:** Tappet, `2a37676` | | 6.1 | 12 | 33 | 30.1 | 0.2 |
| Redis Cluster, for 40 s | | 10.6 | | | 32 | 0.2 |
| **40 s:** Tappet, `ebde981` | 2.2, 2.2, 2.1 | 6.1, 5.8, 5.1 | 11, 11, 9 | 10, 9, 10 | 29.2, 28.5, 27.9 | 0.1, 0.4, 0.1 |
| Redis Cluster | | 10.7, 65, 11.4 | 30, 88, 29 | 37, 97, 33 | 31, 26, 31 | 5, 33, 3 |
| *Target* | | *a third of Redis's* | *10* | | *0.9 of Redis's* | |

```sh
go run -C compare . cases --duration 40s peak cost
go run ./cmd/tappet bench --duration 40s --check-afterwards
go run -C compare . curves --rates 150000 --systems redis --duration 40s
go run ./cmd/tappet bench --duration 40s --binary /path/to/an/earlier/build --check=false --history h.zst    # recorded, but not checked
```

**The targets are missed.** Over ten minutes the p99 is 0.58 times Redis's, and the CPU 0.95 times. A node takes 0.9 GB of memory and 0.4 GB of disk.
At `caf4d5e` the five sent the disk 27 times the users' bytes (the target is 20); fewer refusals are logged now, but that has not been measured again. The generator itself sends 1% of requests 1.5 ms late,
which counts against the store. [journal/tail.md](tail.md) says where the rest goes.

## Other loads

`go run -C compare . cases --duration 40s NAME…` at `ebde981` or `2a37676`, one run each unless two are given. Steal time is the worst of a batch of cases.

| Name | Case | Target | Measured | Steal time |
|---|---|---|---|---|
| `stock` | the peak through rueidis | 0.4 of Redis's p99; its CPU | **0.66** (7.7 ms); 1.00 | up to 64% |
| `light` | 10,000 a second | p99 2 ms; Redis's CPU | **2.8 ms; 1.03 times** (223 µs) | up to 2.5% |
| `reads-30`, `parties` | 30% reads; parties and coach reads | p99 5 ms | **11.6 and 18.6 ms** | up to 16% |
| `kilobytes` | values of 2 KiB | p99 10 ms | **16.3 ms** | up to 16% |
| `hot-key` | one key at 60,000 a second, on top | p99 5 ms | **8.3 ms** | up to 16% |
| `connections` | 40,000 connections | p99 6 ms | **39 ms** | up to 64% |
| `rush` | five times the peak, onto eight coaches | worst second 25 ms | **83 and 1,991 ms;** none failed | up to 2.5% |
| `kill`, `pause` | the busiest node crashes; falls silent | 0.15 s; 0.5 s | **0.28 s**; 0.47 s | up to 16% |

In the batch with 64% steal time, `light` gave 57 ms and `rush` 3.1 s.

| `tappet bench --check=false --duration 20s`, and | Target | Write p50 and p99 | The generator's own lateness, p99 | Steal time |
|---|---|---|---|---|
| `--rate 1000000 --clients 400000 --connections 4` | p99 10 ms | **16 and 162 ms;** none failed | 50 ms | 0.6% |
| that on `--nodes 10`, with `--connections 2` | | 4.7 and 41 ms | 30 ms | 5% |
| `--rate 2000000 --clients 800000 --connections 1 --nodes 15`, for 10 s | p99 25 ms | **1.28M a second answered** | 5 s | 9% |

## On five machines

Five servers of 4 cores and a generator of 8, at least 3 ms apart, at `2a37676`. Each row is one run of `tappet bench --duration 40s --check-afterwards URL`, with a valid history.
Their hosts were crowded: the servers' steal time was up to 63%, and much of Redis's wait is its generator's lateness. So the waits support no ratio. **Our CPU was 1.25 to 1.5 times Redis's at the peak.**

| | Write p50, ms | p99 | Lateness, p99 | CPU an operation, µs |
|---|---|---|---|---|
| The peak: the Go client; rueidis; Redis Cluster | 11.6; 13.9; 13.4 | 45; 77; 410 | 6; 24; 307 | 20.0; 21.0; 16.0 |
| Twice the peak: the Go client; Redis Cluster | 12.4; 5,046 | 68; failures | 30; 5,014 | 12.0; 13.6 |
| The peak on disks of 3,000 operations and 125 MiB a second: the same two | 11.1; 21.4 | 45; 136 | 3; 55 | 20.2; 13.3 |

## Heavy and hostile clients

[journal/sharing.md](sharing.md#figures) has what bulk loads achieve and what attacks do to a bystander, with the commands.

## From 5 to 100 machines

![CPU and write p99 from 5 to 100 servers](img/scaling.svg)

[scaling.md](../docs/scaling.md) has the machines, the commands and the misses.

## Not measured again

The comparison with etcd, wait against load, and what `--leases` gains were measured only on a data path that has since been replaced. [journal/earlier-figures.md](earlier-figures.md) keeps those figures.
