# Finding the hot tag, the busy client and the slow command

## The problem

A model that tried the store as an operator could narrow a hot seat down to 273 slots, and no further. Nothing named a client or a slow command.
The clients' loop has about 1 µs for each request, so whatever answers these questions may cost it a few nanoseconds.

## What is counted, and what is sampled

Commands are counted exactly, by name and by user, in the loop's own integers: an array by the row's number, and a pointer that the connection keeps.
The loop publishes a copy once a second. Everything with an unbounded number of names is sampled.

| Option for tags and clients | Verdict |
|---|---|
| A sketch of the most frequent, updated for each request | Not built. It takes a hash and a probe for each request, and one sketch for each question |
| Every nth request | Not built. A script that runs once a second among 500,000 reads is never seen, and a client with a fixed pattern can fall between the picks |
| Sample only while `tappet top` runs | Not built. The status page would have nothing, and the first answer would take 5 s |
| Pick by cost, at the points of a Poisson process | Chosen. A request costs one subtraction. One of 30 ms is almost certain to be picked, and dividing by its chance makes every sum unbiased |

The gap between picks follows the last second's load, so that there are about 1,000. It doubles within a second if the load jumps. The loop only appends samples.
They are added up by whoever asks. Among a million cold keys some are picked by chance, and each would seem to have hundreds of requests a second.
So every estimate carries its variance, and is shown only if its standard error is at most a quarter of it.

| The cost, on three cores of a busy machine | |
|---|---|
| `go test ./internal/front -run '^$' -bench Inspect`, which has warm caches | 9 to 13 ns a request |
| The share of the loop's turns in `BenchmarkPipeline/depth=100`, by `perf record` | 0.9% |
| That benchmark before and after, eight runs each by turns | 1.7 to 3.8 µs, and 1.8 to 3.5 µs. The noise hides any difference |

It was not measured by itself at the peak of five nodes, and neither was the label below.

## Behind a proxy

A leader sees only the proxy's connections, which many clients share. The proxy could report its own busiest clients, but it does not know how long a command ran, and `tappet top`
would have to subtract the proxy's own row. Instead each forwarded batch carries its client's address and name. Nothing proves that label, so the user and the proxy's host are always the leader's own knowledge.

For the same reason a plain address keeps no slow log. It could time its round trips, but then every write during an election would be "slow". It asks the leaders, as it does for `INFO keyspace`.
That count is shown only if every group was counted once, since a part of it would look like a loss. It is reused for ten times as long as it took to get, because some clients send `INFO` on each new connection.

## What is not known

- The core has no clock, so only a script's time is measured. That of other commands is the estimate by which the loop is paced.
- The commands of one batch are not timed apart. A mixed batch is named by all of its commands.
- `INFO` has no `expired_keys`, `keyspace_hits` or `keyspace_misses`. Each replica sweeps expired keys at its own pace, and one that is overwritten first is never swept, so a count of sweeps would be wrong.
- redis_exporter ignores a line of `commandstats` that has no time, so `usec` is the wait, which is known, and not the time to run.

## The status page

It asks no other node, so each node's five hottest tags ride in the gossip that carries its rates, and add no report while those change. Keys without a tag are left out.
On loopback the page takes no password even in a cluster with users, and there it shows no tags.

## Checked

`e2e/inside` runs a hot seat, a slow script and a greedy client through a proxy. `tappet top` named all three 2.5 s after they began, and again with a node dead.
The same package runs redis_exporter 1.45 and `redis-cli --stat`, and puts each query of the dashboard to a Prometheus that scrapes a live cluster. The dashboard was not opened in Grafana.
