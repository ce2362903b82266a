# Overload: slow one pipeline down, refuse a crowd

## The problem

Every queue was bounded, but the bounds were for memory, not for waits. With a step from 150,000 to 1.4M requests a
second (`tappet bench --surge-rate 1400000 --clients 1400000 --connections 18`) the nodes went on serving 930,000 a
second, but the slowest answers took 3.4 s, and leaders changed 24 times. A node would take 65,000 requests into one turn.

## Options

- **A small limit on unanswered requests.** Simple, but wrong twice. A bulk load down one pipeline would get `TRYAGAIN`
  where it wants to be slowed down, and so would the backlog after every election.
- **Refuse when a write has waited too long.** That cannot tell overload from distance or a slow disk.
- **Refuse when the loop's turns stay full.** A long turn is exactly what overload is. We built this one
  (`internal/node/inbox.go`). A burst is taken in whole. If no turn has been light for 200 ms, the node takes 2,048
  requests a turn and refuses the rest before they reach the loop.

So that a single client never meets this, a connection with 2,048 unanswered commands is simply not read.

## What it did, and did not do

In five surges since, leaders changed at most once, memory stayed near 1.1 GB, and the backlog was gone 0.2 to 2.9 s
after the surge. But **the refusals are not as quick as we wanted.** On one machine the generator runs out of CPU at about
the rate that the nodes do, and requests then queue in the client and its sockets, where the node cannot see them. With each
node pinned to one core and 800,000 requests a second offered, 600,000 were served, but 99% of the refusals took up to
1.9 s: a node can refuse only as fast as it can read, and replies leave in order. The cure belongs in the client, which
should stop sending when a connection's backlog is old. That is not built.
