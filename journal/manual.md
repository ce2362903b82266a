# The manual

**The problem.** `docs/` had grown to 172 kB of Markdown, against a budget of 150 kB. Its six oldest pages had been kept short by compressing their sentences, so a newcomer had to decode them.
`operating.md` alone had 44 kB on twenty topics, and `guarantees.md` named about 200 tests.

**What was tried.** Plain sentences are longer. Rewriting `operating.md` as eight pages saved next to nothing, even with its repetitions gone. The space had to come from material that a user does not look up:

| What left `docs/` | Where it went |
|---|---|
| The index of tests, and what the simulator checks | [internal/lab/README.md](../internal/lab/README.md) |
| The checker's measurements, and how it is tested | [check/README.md](../check/README.md) |
| What torture's probes look for, and its planted bugs | [internal/lab/torture/README.md](../internal/lab/torture/README.md) |
| The details below | This entry |

A root test now checks every relative link and anchor outside `journal/`.

## Details that left the manual

These were true when they were moved.

- **Floods of connections.** Accepting can take about as much time again as the strangers' allowance. A port begins to ignore an address once it has used over half of its ration of connections.
  If the address comes over 128 times more with no login in between, its waiting connections are reset, and of all such addresses only one a second is heard again.
  Addresses from which someone has logged in first share 4,096 further arrivals, of which each login restores two.
- **Lost packets.** On Linux 6.15 or later, a lost packet is resent after 50 ms and not 200 ms. See [packets.md](packets.md).
- **Idle disks.** An idle node syncs one byte a second, to see that its disk works.
- **Taking groups back.** After a single pause or split, a node begins to take its groups back at once, without the wait of 25 s.
- **Tokens.** A token with other arguments is told from a repeat by 192 bits of a SHA-256. The Go client says *not done*, or takes a new token, only if every attempt so far was marked with `FIRST` and turned away.
- **Slow starts.** With syncs of 500 ms and round trips of 400 ms, a start took 4.9 to 5.9 s. At 250 ms, with two of three nodes far behind, a failover took 3.8 to 5.1 s.
- **rueidis** puts off looking for new leaders by up to 1 s among 100 nodes, and has no setting for that.
- **Early booking examples** gave a sale the same value as its hold. [booking.md](booking.md) has the story. Seats that were sold that way stay taken, and read as `booking.Foreign`.
- **Counterexamples.** Each sentence of an explanation is checked against every known write of its keys, or follows from the proof. Of a core of over a dozen operations, only those that the argument mentions are shown at first.
  When a stream's lines are no longer at hand, a long value is shown as its first five bytes and a digest.
- **Following.** A followed file is read again before the verdict. The first unanswered writes to be forgotten are those whose keys have been seen long since. `bench` follows in a second process, on at most four cores.

## The second cut

Feeds, publishing, importing, recovery and Kubernetes took `docs/` to 157 kB. No sentence was compressed. This left it instead:

| What left `docs/` | Where it went |
|---|---|
| The test or two that each guarantee named | They were already in [the index of tests](../internal/lab/README.md) |
| First attempts, errors without a text, commands for libraries, the pools of memory, and the Go client's rules for overload | [spec/clients.md](../spec/clients.md) |
| The checker's interface for Go, its names of anomalies, and its lists of inconclusive streams and ambiguous Jepsen input | [check/README.md](../check/README.md) |
| The table of runs on 5 to 100 servers, which were of builds before 1.0 | They were already in [scale-runs.md](scale-runs.md) |

These details left too, and were true when they did:

- **Rates on the status page.** Rates are means over 2 s. In a cluster of more than 40 nodes, the cluster's rates are means over 50 ms for each node. A group's rate is unknown until its leader has measured it, and a total that lacks some groups is marked `≥`.
  The node's own figures go back 10 minutes. Beyond 10 nodes, the table lists those that are down, ailing or busiest, and a grid shows the rest.
- **Accepting connections.** The strangers' allowance is divided evenly among the ports, and then among source addresses. When it is used up, the node closes the connections of the heaviest address on the heaviest port, and logs that.
  Each port accepts 1,250 connections a second for each core, up to 5,000. On Linux, a busy port also [ignores an address](strangers.md) that keeps connecting, for up to a second at a time, and may reset its waiting connections.
  So allow your clients a few seconds to connect. On other systems, and on kernels where this needs root, one address can fill a port's backlog.
- **A successor's number.** A successor keeps the old number only if group 0 is down for 10 s, its own groups all serve, and its `--zone` is the same. The two are then like a directory and its copy. The rule for copies then applies.
- **Early builds.** If [an early build](bugs/114-a-retired-node-returns.md) removed a node, its directory must be deleted before its name is used again. The changelog's upgrade steps now say so.
- **Gaps in the log's numbers.** A gap in the numbers of the log files is no loss when a file has been put back, because a waiting node keeps the log that each start found, and deletes later files as usual.
- **Names in the data directory.** The node owns the names `lock`, `last-addresses`, `last-addresses.tmp`, `member`, `member.tmp`, `probe.tmp`, `store` and `store.set-aside-…`, and deletes no file whose name is not one of its own.
- **A slow node's rest.** A node begins to take its groups back 25 s after it gave up the last one, or after 50 s if the trouble has recurred.
- **An interrupted founding.** If you kill `init` midway, it keeps others away from the nodes for 30 s. If you pause it for that long, it founds nothing.
  If nodes crash during `init`, start them again. They either finish the founding as if they had rebooted, or are still empty, and you can run `init` again.

**The commands were tried** by a model, on a fresh clone: those of the README, and of the pages on feeds, publishing, importing, numbered databases, `top` and `recover`. That found [B360](bugs/360-a-partial-backup-said-saved.md).
Valkey's suite was run once more, at `7da04aef` on one core, and 1,344 of its 1,412 tests passed, where 1,326 had before publishing.

## A new user's trial, before release 1.0

An AI model followed the manual on a fresh clone of `3c53905a`, on one core. It ran the README's commands but for `go test ./...`, and then those on setup, clients, modelling, journeys, feeds, backups, salvage and importing.
Five processes on loopback stood in for five machines, with and without credentials. It also upgraded five nodes of `cd4e996` in place. It did not try Docker, systemd, the rolling restart, or any client but `redis-cli` and the Go client.

No command gave a wrong answer. These things misled:

| What happened | What changed |
|---|---|
| With credentials, the URL that `init` prints got a certificate error from `redis-cli`, and then `WRONGPASS`. | Setup says that the URL lacks the secret, and where the secret and `ca.crt` are. |
| The same URL failed at a proxy on loopback, which speaks no TLS. | Clients says to use `redis://` there. |
| Setup said to give every node `--plain`, and its own example did not. | The example does. |
| The first example of a feed had `[MAXBYTES n]` in it, and got a syntax error. | It can be pasted now. |
| A transaction through `redis-cli -c` got `EXEC without MULTI`, because only the `EXEC` follows the redirect. | Transactions says to use a plain address. |
| HyperLogLogs and geo indexes were imported, though Tappet has no commands for them. | Importing says so. |
| One page said that only a restore lowers the number of groups, and another that groups merge. | The first was out of date. |
| The status page clipped its table of busiest groups in a window of 1,200 pixels. | The layout is fixed, and the picture is new. |

**The third cut.** Plainer sentences and these fixes would have taken `docs/` well past its limit. So the exact thresholds of the cluster's policies went to [spec/thresholds.md](../spec/thresholds.md).
`ARCHITECTURE.md` had grown to 18 kB, and still described a helper thread's job that the fix of B370 had taken away. It is one page again, and its sections on single features are in [spec/mechanisms.md](../spec/mechanisms.md).

**Dead and repeated code.** `deadcode -test`, on all three modules, found only package `mutant`, which generated code calls. A search for repeated runs of six lines found mostly the setup of simulated scenarios among the 30 longest.
We left those, since each scenario should be readable by itself.
