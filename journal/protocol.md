# The client protocol, and the server that speaks it

Unless said otherwise, figures are from a 32-core virtual machine that other work kept at a load of 25 to 60.
Compare only those that stand side by side.

## Why Redis Cluster

Clients have to find, among 60 groups, the leader for a key. We weighed three protocols, by reading and by running stock
clients against a fake cluster, before any of Tappet existed; only the last was built.

| Protocol | For | Against |
|---|---|---|
| etcd's gRPC API | its client does not resend writes | it promises one revision and transactions across all keys, which 60 groups cannot give; its client does not route |
| our own gRPC API | exactly the right meaning | no clients, no tools, nothing to compare with |
| Redis Cluster | every language has a client that routes; `SET NX PX` is how holds are written today | stock clients resend writes, and assume things about a cluster that are false of ours |

The last column shaped the server:

- **Resent writes** get `ONCE key token …`. The key comes first because clients route an unknown command by its first argument.
  With the token first, go-redis was redirected on 47 of 60 requests; with the key first, on none.
- **Errors that clients retry must mean "not applied".** So a write whose fate is unknown gets a code that no client knows, `UNCERTAIN`.
- **Each node is shown as a master with no replicas.** Told the truth, redis-py found one leader of three, and rueidis lost half the slots.
- **`MULTI` poisons what follows it.** Clients send a whole transaction before reading the refusal, so merely refusing `MULTI` would
  run its commands one by one.

To find where we differ from Redis by accident, random pipelines go to both. 641,776 replies were equal, errors' words included
(`go test ./internal/lab/e2e/clients -run SameReplies -rapid.checks 3000`). It passed the first time, so we made `EXPIRE … XX LT` ignore its `XX`;
the test caught that in its 11th pipeline.

## Event loops, not a goroutine for each connection

A cluster client connects to every leader, so a node may hold 40,000 connections, and replies come from another goroutine, in
any order. Go's usual way needs a reader and a writer for each connection, with stacks and buffers, and wakes both for each request.
We did not build that. Up to four loops own all the sockets; a turn reads whatever has arrived, makes one call to the node, and
writes once to each client. Buffers belong to the loop, and a connection gets its own only for leftovers.

The event-loop libraries have no TLS. But `crypto/tls` survives a temporary error from `Read`, so after a handshake on a goroutine
the same loops serve it, over a socket that never blocks.

`go test -run - -bench . ./internal/front`, which counts the state machine and the client's end too:

| | |
|---|---|
| A command in a pipeline of 100 | 0.54 to 0.72 µs, no allocation |
| A lone command, there and back | 9 µs, no allocation |
| An idle connection | under 1 KB of Go memory, for both ends |

At the peak the loops took 7% of the nodes' CPU, system calls included, and Go's scheduler took 33% on behalf of all
goroutines (`perf record -g` during `tappet bench --seats 500000`).

**A wrong guess.** A loop waits by parking in Go's own poller. We expected a thread blocked in `epoll_wait`, woken by an eventfd, to
save much of that scheduler time. It saved none. In three alternating rounds of `tappet bench --duration 8s --seats 500000`, parking
cost 68.8, 48.8 and 68.3 µs an operation, and blocking 67.0, 50.2 and 72.0. We kept parking, which holds no processor on a small machine.

## A bound that came too late

Nine bytes of `GET` can ask for a megabyte. The first design counted a reply when the node handed it over, and threw it away if
the connection had too many. Its unit tests passed. On real processes, a client that pipelined 20,000 such reads froze the node for over
5 s: a read is taken at once and *then* held until a majority confirms it, so the node set about making all 20 GB before handing over any.
The stand-in store of the unit tests answered immediately, and hid that.

Limiting the reads in flight cannot work, because elections need pipelines thousands deep, and sizes are not known beforehand. Now
the state machine asks a budget before it copies a value into a reply of over 1 KiB. A refusal changes only the reply, never the state,
so replicas cannot differ. `TestBadInputHarmsNobodyElse` keeps the case.

## Clients that do not read

Redis buffers their replies without limit. Simply ceasing to read would hang, for ever and in silence, any client that writes a
whole pipeline before it reads. We cease at 16 MiB, and after 10 s without progress start to *discard* input, which unblocks the client:
it then gets the replies that it is owed, an error saying that nothing later ran, and the end of the stream.
