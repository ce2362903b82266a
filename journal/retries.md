# A retry applies once

## The problem

A client that gets no reply cannot know whether its write happened, and most Redis clients then send it again. A second
`SET NX` tells the real holder that the seat is taken; a late one takes a seat that was since released. The group must
remember what it did, but not for ever, and forgetting must never let a write run again.

## Options

**Sessions with sequence numbers**, as in the Raft thesis, keep one reply a client. But stock clients share pools of
connections and have no sequence, and expiring a session is the same problem again.

**Opaque tokens with a TTL** suit any client. But a forgotten token looks like a new one, so a retry that was delayed
past the TTL runs twice.

**Tokens that carry their time** (UUIDv7) close that gap, and are what we use. Refusals are recorded like
successes, since a refused `SET NX` that ran again later could succeed.

## What is forgotten

A group keeps **spans**: stretches of time in which tokens were made that have run. Two rules make it safe, and neither mentions a wall clock:

1. By the time that a record expires, a closed span covers its token's time.
2. An unseen token in a closed span never runs, and closed spans only grow. It gets `UNCERTAIN`.

So a token that has run meets either its record or a span. Both are functions of the log, so every leader has the same, and both are in snapshots.
A restore cannot carry records, so it closes every span of the backup before it opens a group.

A record expires by log time, 30 s after it ran, or after its token's time if that was ahead: in 61 s at most, whatever the clocks do. Tokens of one
second share an open span, which closes with the first of their records. Past 32 closed spans two are joined, which is always safe, and only the choice matters.

| What stands for the forgotten | What went wrong |
|---|---|
| A watermark that follows the leader's clock | One node that leaps a year blocks every token for a year |
| One that follows a majority's clocks | A bad time server moves them all |
| One that stops just past the newest token that ran | An independent review let one client leap with the nodes, two hours for 2 s. The group refused tokens for two hours, and a restore spread that to every group |
| One that rises no faster than log time | After a leap that was a correction, every record is kept for good |
| **Spans of the tokens that ran** | That leap costs 2 s, two hours later. Chosen |

| Which gap to close | |
|---|---|
| The oldest | Sparse writes during a leap push out the gap that holds the true time |
| The narrowest | A quiet group fills up with nights, which are wider than a leap |
| Those behind the clocks | During a leap, the true time is behind them |
| **The narrowest for its age in log time** | Steady clocks leave no gap much wider than its age, and the least of 32 is far narrower. A leap's is wider until the true time has crossed it. Chosen |

The last is a rule of thumb: dozens of separate leaps could make it close a gap that is still needed. That would cost service, never safety.

## Which clock

Wall clocks only turn away unseen tokens that are over 30 s off, so that a client with a wrong clock cannot use up a time that is yet to come.

We went by the time that a majority had reached. With one node of three down, that is the slower of two clocks, and one slow clock stopped every token.
The faster fails likewise, and so does the median of those that are up, when two of the three left are wrong. No single choice can work, as the leader cannot know
which is right. So it does not choose. It drops each clock that a majority of *all* voters are past, or short of. While the wrong ones are a minority, a right one is
left. A token goes by whichever of those it is near.
Taking any token between the slowest and the fastest would be simpler, but then one node a year ahead lets in every client that is a minute ahead.

Our first version counted a peer that had just started, and was yet to be heard, as a clock at 0. The simulator found that in 3 of 9,500 seeds, once it
required that a fresh token *runs*. Until then it had stepped clocks, but taken a refusal for service.

The leader decides alone and logs [effects](effects.md): the clocks are its own business, a record carries its expiry, and the spans follow from the records.
Slots can move too, since the union of two groups' spans is as safe as either.

## What cannot be had

We wanted every cluster to take tokens within two minutes of its clocks being right, or after one command. Say nodes and clients were an hour ahead for a day.
Nothing could tell them so, so they were served, and an hour of tokens for times still to come has run and been forgotten. A new token for such a time
looks like one of those. To run it is to risk running one twice, and a command that lifted the refusal would do just that, so there is none. Spans refuse those times, and no others.

The same holds with a bare majority up, and a node and a client ahead together: they may be the ones that are right.

`TestTokenNeverRunsTwiceWhateverClocksDo` steps the clocks by seconds and years in both directions, resends old tokens,
and rebuilds a replica from snapshots.

## Saying so

A leader says that it refuses tokens if every clock that may be right is in a closed span, or if it has refused every token for 2 s. Only the second shows
that all nodes are wrong together. Its price is that one client with a wrong clock raises the alarm, in a group to which nobody else sends tokens.

## Storing 1.35M of them

They share the keys' table, ranked by the token's own time instead of a hash. New records land on the last page, which
is in the cache, and they expire as keys do, a second's worth at a time, with no queue beside them. A record is 78 bytes
with its index: the token, its slot, a [fingerprint](bugs/06-token-fingerprint.md) of the command (to refuse the same token with other arguments), and the reply.
They have since moved to [a log of their own](hashed-pages.md#retry-records).

Records are for each group. The same token on keys of two groups is two writes, and nobody notices the reuse.
