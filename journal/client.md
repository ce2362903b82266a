# The Go client

Failover is measured where a customer feels it, at the client. The servers choose new leaders about 50 ms after a
crash and 0.7 s after a node falls silent, and the backlog is to be gone within 0.5 s and 1.5 s. That leaves the client
a few hundred milliseconds.

## Why not a Redis client underneath

We wanted to wrap rueidis or go-redis, and both work against Tappet as they are. But a wrapper needs three things that
neither offers:

- **To take a command back from a silent connection** and send it elsewhere, without closing that connection. Both
  learn of a new leader only once a connection has timed out. That timeout cannot be short, because a healthy node
  holds replies for up to 2 s during an election.
- **To know whether a command was ever written**, which is the difference between *not done* and *unknown*.
- **To start a call without a goroutine**, for an open-loop load with tens of thousands in flight.

So the client speaks RESP itself, which takes about 120 lines. At the peak, from the event until the backlog was
answered:

| The busiest node is | Target | This client | rueidis 1.0 with a 3 s timeout |
|---|---|---|---|
| killed | 0.5 s | 0.25 s | 0.84 s |
| paused | 1.5 s | 0.76 s | waits of over 4 s, and not calm again within the run |
| cut off from its peers | 1.5 s | 0.77 s | not run |
| killed, with a second | 0.5 s | 0.38 s | not run |
| paused, with a second | 1.5 s | 0.88 s | not run |

`tappet bench --duration 12s --check=false --event kill|pause|cut|kill-two|pause-two [--driver rueidis]`; one run
each, before the server was tuned, on 32 cores that other work kept at a load average of about 30.

## Noticing a silent node

The obvious test is a ping. It fails on the case that matters most: a leader that is cut off from its peers answers
pings at once, and holds every real request. So the client watches how long a node has owed an answer and given none.
After 150 ms, or [longer if the node is always slow](bugs/33-client-beside-a-slow-majority.md), it *doubts* the node, and asks others, over connections that carry nothing else, who leads. Only when one
names a different leader are that slot's calls withdrawn and sent there. Their replies, should they ever come, are
thrown away. A false alarm costs one `CLUSTER SLOTS` every 20 to 50 ms and no resend, so the threshold can be short
without starting a storm against a node that is merely slow.

The answer may itself be stale, or come from the wrong side of a split. So it changes only the slots of nodes that are
in doubt, and cannot take traffic from a leader that is serving.

All deadlines, backoffs and doubts belong to one goroutine that looks every 10 ms, and sleeps while there are no calls.
No call has a timer. Sending a write costs 0.7 µs and one allocation, for its token (`go test ./internal/dispatch -bench Go`).

## Retrying without making things worse

`TRYAGAIN` means overload, but also comes in a burst when leadership moves. Retrying until the deadline would multiply
an overload by the number of attempts; never retrying would fail requests at each failover. The client keeps a budget:
50,000 retries saved up, about the backlog of a failover at the peak, and one more earned for every ten calls that are
done. With the budget spent, a refused call ends at once as *not done*. A write whose outcome is in doubt is exempt,
since settling it is worth more than the load it adds.

## Order

A resent write must not land after a later write of the same caller. For calls that wait for their answer, that
follows from never resending a call that has ended. For calls that do not wait, we first thought of ordering all of one
caller's calls by slot. That would put a map and a lock on every call, and would serialise a whole train, whose seats
share a slot. So plain `Go` promises no order, and a `Session` holds each call back until its earlier calls on the same
keys have ended.

One gap remains, and no client can close it: an attempt already sent for a write that ended *unknown* may take effect
after the caller's next write. Conditions such as `IfEquals` are the guard. (Our own helpers then got theirs wrong: [booking.md](booking.md).)
