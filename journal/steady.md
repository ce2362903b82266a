# A steady leader

## The problem

For each entry, the Raft library makes about a dozen messages: one for each follower, one more for each when it commits, and four for its own storage. Each has a pointer for every field.
A group proposes one entry a turn, so that cost goes with groups and not with requests. It was a quarter of a node's garbage on 20 groups, which [set the capacity](stalls.md), and more on 60.

## The options

| Option | Why, or why not |
|---|---|
| Fewer entries: a group proposes only every other turn | It adds half a turn to every write. Not built |
| The prototype's way, which sets the library's private fields | It needs a fork, has no flow control within a tick, and turns itself off when a follower lags |
| **Do the plain steps ourselves, and show the library afterwards** | Chosen. Followers already work so (`follow.go`) |

Between ticks, a leader whose members are not changing appends each entry, sends it to the followers to which the library would send it at once, and commits what a majority of sound members has acknowledged.
Before the library is shown anything else, it is shown those entries as one proposal, and each member's last acknowledgement. Its one message to each of those followers is dropped, since they have had it in pieces.

- **Who counts is unchanged.** An unsound acknowledgement, a rejection, a message of another term and any follower that is not in step all go through the library, as before.
- **The library checks the result.** If it does not then commit at least as much, the replica stops.
- **Flow control is the library's.** A run ends before it outgrows one message, so a follower is sent at most 64 KiB more than it would have been.
- The library copies what is proposed. Entries that are applied by then are shown at [a discount](../internal/core/consensus/catchup.go), as for a follower that is behind.

A model test gives the same events to a steady leader and to one that shows everything at once, and compares their commits and disks.

## What it gained

These are single runs of 6 s on 60 groups, on one machine, with a switch, and with steal time of 0.3% at most.

| | Write p50, ms | p99 | CPU an operation, µs | Collections |
|---|---|---|---|---|
| 150,000: through the library | 2.3 | 4.0 | 36.2 | 5 |
| steady | 2.1 | 3.8 | 33.0 | 3 |
| 1.5M: through the library | 5.3 | 50.9 | 6.86 | 10 |
| steady | 4.3 | 17.2 | 6.35 | 7 |

## What it cost

Messages leave in another order, so every simulated seed plays differently. Two planted bugs were no longer caught by their scenarios' seeds, and those scenarios now play more seeds as well as the old ones.
Two more were caught with another complaint, which their rows now accept.
