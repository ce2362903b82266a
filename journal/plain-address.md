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

## What it costs

Neither target is shown, and nothing has been tuned yet. Each figure is one run on a shared machine of 32 cores, at a load average of 40 to 140.

| Load | Result | Target |
|---|---|---|
| `redis-benchmark -r 1000000 -d 64 -c 200 -P 16`, one proxy on four cores | 174,000 `GET` or 131,000 `SET` a second, at 11 and 12 µs of the proxy's CPU each | 500,000 |
| The same with 500 connections and no pipelines | 57,000 `GET` a second, at 32 µs | |
| `tappet bench --rate 50000` by rueidis with tokens, at the cluster addresses | the nodes took 2.5 cores, and writes had a p99 of 29 ms | |
| The same with `--driver plain`, through HAProxy to five plain addresses | 4.9 cores, which is 1.9 times as much, and 43 ms | 1.5 times, and 2 ms more |

At 150,000 a second the machine carried neither way. In the proxy's profile, system calls took 36%, and queueing, packing and encoding took 21%.
Giving the loop's parts 1 ms in place of 100 µs seemed to gain 15%, but the machine's load changed by more than that between the runs, so it was not kept.

Three things are worth trying. A node's plain address could hand its own groups' requests straight to its loop, which spares a fifth of the trips.
`client.Go` could take a turn's calls together, with one lock and one reading of the clock. And replies could be passed on without being decoded.
