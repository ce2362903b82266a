# Watching the proxy, and the figures of INFO

## The problem

A proxy had no HTTP port, so nothing could probe or scrape it. The usual dashboards for redis_exporter had empty panels for hits, misses, expiries, errors and the network.

## Decisions

- **`--http` is off by default.** A machine may have several proxies, and a default port would stop the second from starting. The port takes no password, so unlike a node's it names no users. It uses the node's lobby, which bounds what strangers can cost.
- **Each count is a plain field of the loop that already has the reply in hand.** There is no atomic and no lock, and the counts of several loops add up. An error is recognised by its reply's first byte, so no path can forget to count one.
- **Leaders count hits and misses.** A null in the reply would have let the proxy count by itself, but a missing field of a hash is a hit in Redis, and an empty list of members is a miss. So the count is made where a command that only reads looks a key up, and it travels with the reply to the client loop. A command that looks twice counts twice.
- **An expiry is counted when its record is dropped,** whether by a sweep or by a new write, and only by a leader. Nothing happens at the instant at which a key expires, so the count can be some seconds late, and a change of leader can miss or repeat a few.
- **A plain address gives the whole cluster's hits, misses and expiries,** from the answers that it already gathers for `Keyspace`. A plain sum would fall when a node is silent, and Prometheus would take that for a restart and draw a spike. So it adds only what each node's counter has risen by.

## Cost

The builds before and after ran alternately, five times each, on three cores of a busy machine. These are the medians and the ranges. No whole cluster was timed.

| Benchmark | Before | After |
|---|---|---|
| `front.BenchmarkInspect` | 9.4 ns (7.6 to 10.8) | 8.5 ns (7.5 to 11.9) |
| `front.BenchmarkPipeline/depth=100` | 3,041 ns (2,833 to 3,445) | 2,796 ns (2,416 to 3,200) |
| `command.BenchmarkCommand/read` | 268 ns (260 to 421) | 281 ns (253 to 426) |
