# What the fixes since release 1.0 cost the request path

A model timed `fabca705`, which has most of the fixes from B700 on, against `0d1a02ad`. The two took turns, three times each, on one otherwise idle virtual machine of 32 cores (AMD EPYC). Its host had other tenants.

```sh
tappet bench --duration 12s
tappet bench --driver lean --connections 5 --clients 200000 --cores-per-node 5 --groups 20 --duration 12s --rates 1.5e6 --tokens
```

| Load | Figure | `0d1a02ad` | `fabca705` |
|---|---|---|---|
| The peak | Servers' CPU for an operation, in µs | 32.4, 31.8, 33.7 | 33.2, 35.8, 30.4 |
| | Writes' p99, in ms | 12.9, 7.4, 11.2 | 11.9, 14.6, 6.1 |
| 1.5M a second, with tokens | Servers' CPU for an operation, in µs | 7.59, 7.81, 7.07 | 7.52, 8.08, 7.31 |
| | Writes' p50, in ms | 8.5, 8.0, 4.7 | 438, 209, 5.0 |
| | Writes' p99, in ms | 651, 496, 9.3 | 1,401, 959, 10.5 |
| | Steal time | 0.2%, 1.2%, 0.2% | 0.4%, 4.4%, 0.9% |

Both builds served the peak with a valid history in every run, and their ranges overlap.

At 1.5M a second the new build was worse in all three pairs. That rate is at this machine's limit, where a few percent of CPU decide whether a queue builds up, and both builds fell behind twice.
In the one pair in which both kept up, the fixes cost 3% of CPU and 1.2 ms of p99, which took the new build past the target of 10 ms. Which fix costs that was not traced.

## With the later fixes

The same comparison was made for `d3a75244`, on another such machine.

| Load | Figure | `0d1a02ad` | `d3a75244` |
|---|---|---|---|
| The peak | Servers' CPU for an operation, in µs | 34.1, 32.7, 29.7 | 30.5, 29.7, 29.9 |
| | Writes' p99, in ms | 7.3, 7.8, 5.9 | 6.4, 5.9, 7.0 |
| 1.5M a second, with tokens | Servers' CPU for an operation, in µs | 8.05, 6.66, 6.80 | 8.32, 7.48, 7.18 |
| | Writes' p50, in ms | 8.4, 4.4, 4.4 | 6.8, 5.0, 4.7 |
| | Writes' p99, in ms | 34.3, 9.5, 9.0 | 52.5, 10.6, 9.0 |
| | Steal time | 8.9%, 0.1%, 0.1% | 0.7%, 0.7%, 0.2% |

The peak again shows no cost, and every history was valid. At 1.5M a second the fixes took 3% to 12% more CPU, and the new build met the 10 ms in one run of three, against two.

## With the fixes up to B1463

| Load | Figure | `0d1a02ad` | `e3718797` |
|---|---|---|---|
| The peak | Servers' CPU for an operation, in µs | 29.5, 28.9, 27.7 | 30.3, 30.3, 30.1 |
| | Writes' p99, in ms | 6.6, 6.2, 5.8 | 5.8, 6.7, 5.9 |
| 1.5M a second, with tokens | Servers' CPU for an operation, in µs | 6.82, 6.51, 7.01 | 7.34, 7.15, 7.22 |
| | Writes' p50, in ms | 4.5, 4.2, 4.6 | 4.8, 4.6, 4.7 |
| | Writes' p99, in ms | 9.2, 8.3, 9.7 | 9.7, 9.9, 10.5 |

Steal time was at most 0.2%, and every history was valid. The new build took more CPU in every pair: 3% to 9% at the peak, and 3% to 10% at 1.5M a second. There it missed the 10 ms once, and the release never did.

## With the fixes up to B1623

| Load | Figure | `0d1a02ad` | `b06fce42` |
|---|---|---|---|
| The peak | Servers' CPU for an operation, in µs | 29.2, 30.3, 30.4 | 30.2, 32.0, 31.0 |
| | Writes' p99, in ms | 5.8, 6.6, 6.7 | 5.6, 8.6, 6.4 |
| | Steal time | 0.1%, 0.3%, 0.4% | 0.1%, 8.6%, 0.1% |
| 1.5M a second, with tokens | Servers' CPU for an operation, in µs | 6.83, 7.10, 7.39 | 7.53, 7.60, 7.54 |
| | Writes' p50, in ms | 4.5, 4.7, 5.9 | 5.8, 5.1, 5.1 |
| | Writes' p99, in ms | 8.5, 9.7, 30.3 | 30.8, 11.7, 11.5 |
| | Steal time | 0.1%, 0.8%, 10.9% | 10.9%, 0.7%, 0.4% |

Both served the peak with valid histories. The new build took more CPU in every pair: 2% to 6% at the peak, and 2% to 10% at 1.5M a second.
**At that rate it missed the 10 ms in all three runs,** where the release met it in the two that had little steal time. Which fix costs that was not traced.
