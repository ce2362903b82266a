# The plain address and the proxy

## The problem

Stock clients resend after a timeout or a broken connection. At the cluster address, three plain kills doubled 3 of 28,765 go-redis writes,
and `SET NX` told a buyer that her own seat was taken (B9). No node can tell such a resend from a new request. With their defaults they also
waited for as long as a leader was frozen. Clients with no cluster mode did not work at all.

The only cure is that the client never has a reason to resend. Something that does not fail with the node must hold its connection.

## The choices

None of the losers below was built. They were turned down by reasoning, so they have no numbers.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| Who speaks to clients? | A second `front.Server`, on a loop of its own | A goroutine for each connection, which passes bytes on | Logins, roles, the lobby, fair shares, bounds on memory and `MULTI` would all have been written twice. The price is that each reply is decoded and encoded again |
| Who speaks to leaders? | Package `client` | The links between peers | A proxy has no such links. The client already has routes, tokens and failover, and forwards cannot delay a heartbeat |
| How does a pipeline travel? | One command, `BATCH`, with the commands as the leader stores them | `MULTI` … `ONCE key token EXEC` | That costs a `QUEUED` for each command, and the leader would bar a slot for all of a forwarder's clients after one client's setback |
| Whose time is in a token? | The middle clock of the node's peers, asked for on each connection | The forwarder's own, or the leader's own | One wrong clock would spoil every write. `TestAWrongClockSpoilsNoToken` has both wrong |
| How does the proxy check a login? | It logs in to the cluster as that user | A copy of the nodes' credentials, or one login for all | The first puts the peers' key on every application machine. The second lends the proxy's role to anybody |
| Must a client name the cluster to the proxy? | Yes | Letting the proxy's URL speak for it | A port can pass to the proxy of another cluster, just as an address can pass to its node |
| What does a pipeline's turned-away command get? | `NOTDONE` | The cluster address's bars | A bar holds replies back for up to 2 s and then closes the connection, and either makes a client resend |

## What the model showed

`spec/effects.murphi` fails without each of three rules. Two were expected: one batch at a time for a connection and slot, and doubt that sticks.
The third was added with the port. If the forwarder gives up on a write and then sends the one that waited behind it, a late attempt of the first can take effect after the second.
So it gives up on both. With all three, two terms have 851,132 states and no violation.

## Joining commands

Commands that gather behind a batch become the next one, so a hot slot is not held to one command a round trip. They then share the limits of one request.
If a joined batch is refused as a whole, for the size of its replies or at the memory limit, its commands go again in halves.
A retry record holds 4 KiB of replies, and a resent batch with more is `UNCERTAIN`. So a batch has 128 commands, or half of a longer queue.
At first scripts and transactions went alone. That held them to one for each commit, so a long pipeline of them on one slot would have run out of time on a healthy cluster.
They are now joined too, and a script that finds the batch's time used up fails the batch and not only itself.

## Clients no longer move leaders

A leader used to give way when its peers kept redirecting clients to it and none arrived ([B58](bugs/58-unreached.md)). A client that ignores `MOVED` looks the same.
So the usual bulk load, one file piped to every node, moved leaders as it went and left keys out, and 200 short connections gave one node every group.
The rule also did nothing for a client that was alone in its trouble.

Now such a client goes through another node's plain address. It asks a node that it does reach for that address, so neither the map nor gossip changed.
It sends nothing that way until a probe of the leader, on a connection of its own, has lost a race against a probe of the plain address. So a far or busy leader is not gone round.
Its calls carry their own tokens, and cannot be joined. `CLIENT UNORDERED` keeps them from queueing one round trip apart.

One case got worse. If a node advertises an address that nobody reaches, its groups used to move within 3 s, and now wait for an operator, who is paged.
Its peers could have voted it out, but behind NAT they may fail to reach an address that clients do reach, and then no node could lead.

## What it cost before tuning

Each figure is one run on a shared machine of 32 cores, at a load average of 40 to 140.

| Load | Result | Target |
|---|---|---|
| `redis-benchmark -r 1000000 -d 64 -c 200 -P 16`, one proxy on four cores | 174,000 `GET` or 131,000 `SET` a second, at 11 and 12 µs of the proxy's CPU each | 500,000 |
| The same with 500 connections and no pipelines | 57,000 `GET` a second, at 32 µs | |
| `tappet bench --rate 50000` by rueidis with tokens, at the cluster addresses | the nodes took 2.5 cores, and writes had a p99 of 29 ms | |
| The same with `--driver plain`, through HAProxy to five plain addresses | 4.9 cores, which is 1.9 times as much, and 43 ms | 1.5 times, and 2 ms more |

At 150,000 a second the machine carried neither way. In the proxy's profile, system calls took 36%, and queueing, packing and encoding took 21%.
Giving the loop's parts 1 ms in place of 100 µs seemed to gain 15%, but the machine's load changed by more than that between the runs, so it was not kept.

## Tuning

**Both targets are still missed.** [measure.sh](../internal/lab/e2e/plain/measure.sh) ran on a virtual machine of 32 AMD EPYC cores that did nothing else:
five nodes on 20 cores, the proxy or HAProxy on four, and the load on eight. Each figure is one run.

| One proxy, `redis-benchmark -r 1000000 -d 64` | Before (e235098a) | After, with turns 1 ms apart | Target |
|---|---|---|---|
| `GET`, 200 connections, pipelines of 16 | 166,000 a second, at 12.4 µs of the proxy's CPU | 375,000, at 6.2 µs | 500,000 |
| `SET`, the same | 146,000, at 14.0 µs | 307,000, at 7.0 µs | |
| `GET`, 500 connections, no pipelines | 31,000, at 60 µs | 91,000, at 27 µs | |

| 150,000 a second on 300,000 seats, for 8 s | Nodes' CPU a request: direct, and behind HAProxy | Ratio (target 1.5) | Writes' median | Their p99 (target: 2 ms more) |
|---|---|---|---|---|
| Before | 38 and 72 µs | 1.89 | 2.9 and 7.8 ms | 15 and 37 ms |
| After, with turns 200 µs apart, which was kept | 35 and 63 µs | 1.78 | 3.3 and 12.9 ms | 21 and 43 ms |
| 500 µs apart | 37 and 67 µs | 1.82 | 3.3 and 5.8 ms | 34 and 26 ms |
| 1 ms apart | 36 and 56 µs | 1.55 | 2.8 and 5.8 ms | 25 and 21 ms |

The host took 15 to 98 s of CPU time from the machine in each of these runs, and the direct p99 alone ranged from 15 to 34 ms. So they cannot show a difference of 2 ms, and the order of the paces is weak evidence.
The courier's change, below, was not in them. The runs that would have shown it and the pace separately through the proxy were lost: `tappet dev` ended at once, and the script did not keep its log.

Turns 1 ms apart (5710790b) lost all the same. Clients that wait for each reply pay the pace twice: on three shared cores, 50 of them got 15,000 to 18,000 reads a second
at a median of 2.3 to 2.6 ms, and with 200 µs they got 31,000 to 32,000 at 1.2 ms. So the first table is of a pace that was not kept. A loop with connections waiting never rests, so
that should matter little there, but it was not measured again.

Each change was tried alone on three cores that the proxy shared with five nodes and the load. There the same build varied by up to 70%, so these are only indications.

| Change | The proxy's CPU for a pipelined `GET` or `SET`, in alternating runs |
|---|---|
| `client.GoAll` starts a turn's calls together. Before, the first call woke its link's writer, which then wrote the rest in many small pieces | 10.5 to 6.2 µs, and 9.5 to 7.1 |
| Streams and calls are fetched into the cache ahead of their use, and the counters of calls have a cache line to themselves | 6.0 to 5.7 µs, and 6.8 to 5.7 |
| A stream with nothing left is closed at once, a wave's lists are not in the links, and tokens do not ask the system for random bits | Not timed alone. Each had been about 2% of a profile |
| With a crowd waiting, a plain address leaves all its small writes to a courier | The same in all, but the loop's share fell from 57% to 48% |

Two guesses were wrong. Allocation was under 1% of the profile for `GET`, so replies are still decoded and encoded again. And a prefetch before packing only moved the miss, so it was removed.

The proxy uses 2.3 of its four cores at 375,000, and about half of that is its one loop. So the loop is the limit. Encoding calls on the links' goroutines would take about a sixth of its work away.
A second loop would double it, but scripts, subscriptions and fair shares would then have to be shared between loops. For the nodes' CPU, a plain address could hand its own groups' requests straight to its engine, which spares a fifth of the trips.

## In a container

No Docker engine was at hand, so the image was not built. A static binary ran as the Dockerfile has it: alone in an empty root, as user 65532 and process 1, with the image's environment,
in namespaces of its own. HAProxy outside stood for the published port. `dev --nodes 1 --groups 1 --proxy :6379 --insecure` answered after 0.5 s, and five nodes after 2.5 s.
The Python package's tests passed through that port, and `SIGTERM` ended it cleanly.
