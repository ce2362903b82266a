# Elections that take 50 ms, and replay from a seed

## The problem

The Raft library starts an election after a random timeout, drawn from a source that cannot be seeded. We needed three
things that it does not give: service within 0.5 s of a crash, a simulator in which one seed replays exactly, and a
way for a node with a bad disk to stay out of the running.

## Options

1. **Shorter timeouts.** Meeting 0.5 s needs about 200 ms, and on a busy host a healthy node is silent that long.
2. **Seed the library's randomness in tests.** It is one setting for the whole process, so seeds cannot run side by side.
3. **Keep the followers' timer ourselves.** Only leaders are ticked. A follower counts ticks, tells the library to forget
   its leader, and stands when its turn comes.

We built the third (`internal/replica/election.go`); the others were ruled out on paper. Followers stand 40 ms apart, in
an order that all compute alike and that differs from group to group. Votes are rarely split, and a dead node's groups are
shared out. When the leader's connection closes, as it does when a process dies, they skip the 600 ms timeout. If that
was a false alarm, the others still hear the leader and ignore the pre-vote.

Timeouts count ticks, and missed ticks are not made up. So when a whole host stalls, nobody wakes up accusing the rest.

Later the timeout came down to 400 ms plus two round trips, and at most the old 600; and the first in turn stands at the next tick, where it had waited two (5328dbb).
That is by arithmetic against a target of 0.5 s for a silent leader: no other value was run. The others still ignore a pre-vote while they hear the leader, so one impatient follower costs nothing.

## What went wrong

- **The library lets a candidate ask for votes before its term is on disk.** It can then crash and win the same term
  twice. We hold the request until the sync.
- **Stragglers.** Heartbeats from a dead leader that arrived late kept followers loyal. The simulator found it; messages
  now carry the leader's tick, and older ones are dropped.
- **Handing over to anyone who looked fit.** With the disk they shared saturated by large values, every node was unfit
  by turns, and 60 groups changed leader 208 times in 12 s (`tappet bench --value-bytes 2048 --seats 250000`). Torture
  found the same fault from the other side: a leader with a slow disk kept choosing a node that flapped. A struggling
  leader now hands over only to a node that has been fit for 2 s.
- **A hand-over stalled the old leader's clients for 170 ms.** We first blamed the Go client's routing, and then the cold
  memory of the node that had just returned. The cause was our own saving: we had stopped sending appends that only
  announce a commit. The old leader waited for one to answer its last writes; the `MOVED` replies were queued behind those
  on the connection; so the new leader got no writes that would have carried the news, until its next heartbeat. A new
  leader now announces every commit for its first 100 ms.

The recovery times are in [docs/performance.md](../docs/performance.md).
