# B3024: a write runs twice if its proxy is killed

This bug is open. A trial cured it for a proxy that starts again in the same place.

**How it shows.** A model that tested the proxy showed it on release 1.2.0. Three kills of the proxy made about 40 `INCR`s of go-redis run twice.

**Cause.** A new proxy has no marks, and proxies send no tallies.

**The trial.** `dbfcaefd` has the proxy send [tallies](../../spec/tallies.md), and `6351824f` removes it. Proxies cannot ask each other, so each mixes its place into the hash of a write. Its only rivals are then its predecessors, which have ended.
The script passed three times of three. A worker that was stopped in a wait on a healthy cluster cost its successor no error, 5 s or 10 s later.

| `INCR`s a second through a proxy, with 50 clients and three nodes on three busy cores | Without | With tallies |
|---|---|---|
| One at a time | 15,400, 14,700, 17,700 | 11,500, 9,500, 13,200 |
| 16 at a time | 89,800, 88,400, 88,500 | 47,500, 43,200, 45,900 |

**Why it was not kept.** Its place is only its listening address. Two proxies on different machines mostly have the same, and each would then refuse the other's equal writes on a healthy cluster.
The machine's boot id and the network namespace would tell them apart on Linux, but then a proxy that starts in another container, or after a reboot, knows nothing again. The proxy would also have to learn that the cluster is at format level 13.
Those two steps were not built. They would halve the speed of every proxy's pipelines, to cure the kills that a service manager mends in place.

**Test.** Its script is marked in [reported_test.go](../../internal/lab/e2e/open/reported_test.go).
