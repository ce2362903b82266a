# The baseline

Commit **4551a0f** is the first that did the whole job: `tappet bench` loaded 2M seats on five processes with 60 groups,
ran the peak, and audited it. Nothing had been tuned. Later versions are measured against it.

Its very first run (`tappet bench --duration 20s`, on a machine busy with other work) gave a write p50 of 3.0 ms, a p99 of
38 ms, a worst second of 79 ms, and 74 µs of CPU an operation.

That commit could not yet check a history, so for comparisons its nodes are driven by the later generator:

```sh
git worktree add /tmp/baseline 4551a0f && go build -C /tmp/baseline -o /tmp/baseline/tappet ./cmd/tappet
go run ./cmd/tappet bench --duration 20s --binary /tmp/baseline/tappet
```

Three runs on a virtual machine of 32 cores (AMD EPYC) that ran nothing else, all with a valid history:

| Write p50 | p99 | p99.9 | Worst second's p99 | CPU an operation | Memory a node | Steal time |
|---|---|---|---|---|---|---|
| 5.3 ms | 35.1 ms | 72 ms | 86 ms | 75 µs | 981 MB | 0.8% |
| 5.0 ms | 31.9 ms | 51 ms | 45 ms | 76 µs | 977 MB | 2.5% |
| 4.8 ms | 32.8 ms | 49 ms | 50 ms | 76 µs | 982 MB | 1.8% |

[speed.md](speed.md) tells what came next.
