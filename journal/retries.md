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

**Tokens that carry their time** (UUIDv7) close that gap, and are what we use. Two rules make it safe, and neither
mentions a clock: a record is kept until its token is older than the *watermark*; and a token older than the watermark,
which only rises, never runs. It gets `UNCERTAIN`. Refusals are recorded like successes, since a refused `SET NX` that
ran again later could succeed.

## Moving the watermark

By the leader's wall clock, one node that leaps a year would block every token for a year. So it follows the time that a
majority's clocks have reached, less 30 s. That was the first design, and it has the same flaw one step on: a bad time
server moves every clock at once.

But the watermark only has to cover what is forgotten. So it now rises no further than just past the newest token that
ever ran. While the clocks are a year ahead, correct clients' tokens are turned away; when the clocks come back, so does
service (`TestClocksLeapAndComeBack`). What remains: if a *client's* clock leapt too and it wrote meanwhile, the
watermark follows for good. That is safe, and writes without tokens still work, but the group refuses tokens until that
date, and a restore carries the refusal over. Limiting how fast the watermark rises would cure it, at the price of
keeping every record after a leap that was a correction.

A reply is also kept for 30 s of log time whatever the wall clocks say, so a leap does not turn retries that are under
way into `UNCERTAIN`. An unseen token more than 30 s ahead is refused, or one client could pin memory for a year.

`TestTokenNeverRunsTwiceWhateverClocksDo` steps the clocks by seconds and years in both directions, resends old tokens,
and rebuilds a replica from snapshots.

## Storing 1.35M of them

They share the keys' table, ranked by the token's own time instead of a hash. New records land on the last page, which
is in the cache, and old ones leave a page at a time from the front, with no queue beside them. A record is 51 bytes
with its index: the token, a 64-bit hash of the command (to refuse the same token with other arguments), and the reply.

Records are for each group. The same token on keys of two groups is two writes, and nobody notices the reuse.
