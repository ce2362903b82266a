# Keeping strangers out

Figures are from a 32-core virtual machine that other work kept at a load of 25 to 60. Compare only those that stand side by side.

## One flag, and files

Security that takes eight flags gets left off. A node takes one directory and a client another, and one command makes both.
Nothing secret is ever an argument. Gossip runs over the peer port's connections, so the same mutual TLS covers it, with no second key.

All nodes share a certificate. One each would let a node be revoked alone, but any node can already rewrite every group that it leads, so
a leak means a new authority either way. Peers check for a fixed name in the certificate rather than for a host, because addresses change,
and because a company's authority signs many things that are not nodes.

Nodes reread the files each second, rather than on a signal, which also suits mounted secrets. The certificate and its key share a file,
so that no reload sees half of a change.

## A fast hash for passwords

A slow hash protects weak passwords. It also lets any stranger buy tens of milliseconds of a node's CPU for one packet, and turns 8,000
clients reconnecting into minutes of work. We removed the weak passwords instead: the tool draws 128 random bits, and nodes keep their SHA-256.

## Floods

[strangers.md](strangers.md) tells what has since replaced this.

A plain limit on connections lets whoever fills it lock out everyone else. On every port, when there is no room, the oldest connection
that has not proved itself is closed instead. The limits leave the log its file descriptors.

That bounded memory and files, but not CPU, which we had not thought of. The sign was a run in which 40,000 TLS clients reconnected
and groups changed leaders. The machine was overloaded anyway, so we isolated it: under
`GOMAXPROCS=2 tappet bench --secure --rate 10000 --seats 50000`, a throwaway program with no credentials opened connections to one
node and sent a recorded ClientHello on all of them at once. Each handshake is a goroutine that computes for 0.2 ms, and the node's loop queued behind them all.

| Attack | Handshakes | Write p99 | New terms | Time for a burst |
|---|---|---|---|---|
| 3 bursts of 8,000, client port | all at once (two runs) | 1,327 and 283 ms | 26 and 26 | 1.5 to 1.9 s |
| | taking turns (three runs) | 11, 18 and 10 ms | 0, 0 and 1 | 2.8 to 4.4 s |
| 12 bursts of 1,000, peer port | all at once | 155 ms | 1 | 0.2 s |
| | taking turns | 5 ms | 2 | 0.4 s |

Now a port's handshakes may compute on only half the processors. A handshake gives up its turn whenever it waits to read, so a caller
who stalls holds nothing. A rate limit would have been shorter, but needs a rate to be guessed for each machine. The price is that a
storm takes twice as long to get in, and a stranger who keeps flooding can still delay *new* connections: the peer port belongs behind a firewall.

## What TLS costs at the peak

Less than the noise. Three alternating rounds of `tappet bench --duration 8s --seats 500000`, without and with `--secure`, which
encrypts clients and peers alike:

| | Server CPU an operation, µs | Write p50, ms | Write p99, ms |
|---|---|---|---|
| Plain | 68.8, 48.8, 68.3 | 3.0, 4.0, 2.7 | 16, 17, 16 |
| TLS and AUTH | 66.4, 53.3, 64.4 | 2.9, 3.8, 3.1 | 31, 18, 16 |

A profile is sharper: in `perf record` of the nodes during such a run, the `crypto` packages had 2.8% of the samples, about 2 µs an
operation. Requests travel in batches, so there are few records.
