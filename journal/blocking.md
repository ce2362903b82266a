# Commands that block

Job queues such as BullMQ need blocking pops and stream reads, and some 270 tests of Valkey's suite waited for those and for streams. Every request
was answered within 1.8 s, a token lasts 30 s, and a forwarder shares its connections among clients. A wait with no end fits none of these.

## At the leader

| Option | Verdict |
|---|---|
| The connection polls | Not built. It keeps no order, and 10,000 clients that poll every 20 ms are 500,000 requests a second |
| The leader only announces a change, and the connection sends the command again | Not built. It takes a second commit, and a later command can take the item in between |
| Waiters are in the log | Not built. Every wait is a write, and a waiter outlives its connection |
| **The leader undoes the command, keeps the request, and serves it afresh** | Chosen |

A woken request goes through the same function as a new one. So confirmation, tokens, the memory limit and the ownership of slots needed no new rule, and
splits, which were written at the same time, redirected blocked clients without a change. The pop joins the push's own entry, so a wake-up costs no further commit.

- A read that may block takes the leader's view. From the committed one, it would miss an entry that was decided just before it, and never be woken.
- Waiters that want the same thing form a line, and waking stops at the first that finds nothing. So an `XADD` runs two of a group's consumers, however many wait.
- Connections are on another thread. A closed one cancels a context, which the leader checks before each run and twice a second. No message crosses.

## Through a forwarder

The client could have had a table of the commands that block, with their timeouts and the place of `$`. Instead it sends every command on a shared
connection, and the leader answers one that would block with `Pending`. That has the time left, and the command with `$` replaced. So a busy queue needs no
connection of its own, and the proxy and the Go client share one mechanism. The price is one more round trip before a wait begins.

A wait is cut into tries of ten seconds, each with a new token ([the model](../spec/blocking.murphi)). A try says how long the command has waited, and so keeps its place in line.

## Figures

`go test ./internal/lab/e2e/queues -run XXX -bench Waking -benchtime 9x`, with one node, and Valkey 9.1 syncing every write. The machine had 32 cores and a load
of over 200, so only the ratios mean much. One goroutine reads all the replies, which is part of each time.

| Readers of one stream | | Valkey | Node | Proxy |
|---|---|---|---|---|
| 1 | From `XADD` to the reply | 0.65 ms | 2.3 ms | 3.8 ms |
| 1 | Part of a core while idle | 0.2% | 1.1% | 1.7% |
| 3,000 | From `XADD` to the last reply | 83 ms | 62 to 77 ms | 142 ms |
| 3,000 | Memory | 10 MB | 15 MB | 73 MB |
| 10,000 | From `XADD` to the last reply | 251 ms | 282 ms | not run |
| 10,000 | Memory | 25 MB | 38 MB | not run |
| 10,000 | Part of a core while idle | 1.3% | 2.9% | not run |

The proxy's memory and processor time are its own. With 10,000 readers it needs more open files than the machine allowed.

## What went wrong

- The proxy first seemed to take 506 ms for 3,000 readers. I blamed the limit of four replies being read at once, and let small ones pass (756be27b): 526 ms.
  The benchmark had not waited for all readers to block again. The limit stays, since it bounds what a large entry can make a forwarder hold.
- A proxy that was given one address of a cluster with one group never found the next leader, since routes name only leaders. It now lists the nodes when it starts.
  A Go client or a stock cluster client in that position still needs a second address.
- The simulator's audits of deadlines and of health took a blocked pop for a stalled write. They now allow a pop its timeout, and one wait on each side of it.
