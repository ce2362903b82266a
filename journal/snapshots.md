# Snapshots that never arrived

## The problem

An independent review stopped a majority in three ways, each through a rule that we had added for one failing case ([health.md](health.md)).

- A leader's snapshot filled its uplink's buffer. It resigned for the jam, and the snapshot arrived in a finished term, where the Raft
  library drops it. Only that node could win the next term, so this went on for ever: unserved after 200 s.
- A node in a crash loop had the leader make way for it every second, with the same end: 36 to 60 s.
- A frozen leader's late appends were taken, though "without loyalty", and each ended a pre-vote: 6 to 13 s.

The simulator's snapshots took no room on a link, so it had seen none of the first.

## What we did

**A snapshot is committed state, so a replica takes it in any term.** It is installed as a commit is learned from a report, and the library only
acknowledges it. That ended both loops, and a rule went with it: a stalled leader no longer stays on for a snapshot's sake.

Playing the scenarios on 40 seeds showed that this was half of it. A leader that came back in a new term sent a second snapshot beside the
first, and one that committed meanwhile trimmed the entries that came after it. A replica now waits for the one that is on its way, whichever term sent it, and
keeps up to 8 MiB more of its log for it. Of those 40, 2 still take 5.3 s, with a snapshot of 4.5 s and then an election.

**A frame is late only for the time that it waited behind others.** We first dropped late appends unless their sender was the known leader.
A follower behind a thin link then never took a large entry, because it had forgotten its leader by the time the last byte came. Taking them
without disturbing the library would not do either: voters' logs keep growing, so each refuses the others' pre-votes. The measure was
wrong. It counted a frame's own length as lateness, and the rule about loyalty had only made up for that. Late frames are now simply dropped.

**A snapshot does not fill the buffer.** With snapshots of 600 ms in a buffer of 600 ms, 6 of 3,000 seeds still missed the 5 s: nothing was lost, but every
round trip was so slow that leaders came and went. No rule for leaders can mend a link that we jam ourselves. The receiver now acknowledges
every 32 KiB, and the sender keeps just enough in flight to queue for 25 ms. (At first it renewed its idea of an empty link every minute, from a link that it was filling; a review showed the queue creep up to 150 ms.) A fixed window would suit only one speed of link. One that moved
by a chunk up or down swung so widely that it used 72% of a link with a round trip of 30 ms. The simulator's random runs now have buffers of 25 and
100 ms, which is what this sender leaves, and the scenarios keep the deep ones.

Real processes in network namespaces, each uplink limited by `tc qdisc add … tbf rate 40mbit burst 32k latency 600ms`; one run each:

| | Before | Any term | And no jam |
|---|---|---|---|
| Two of three live nodes need 40 MB from the third: served after | over 200 s | 19 s | 18 s |
| A wiped node needs 60 MB: leaderships ended; bytes sent | | 4; 188 MB | 0; 68 MB |

The first row is the link's own speed: 80 MB at 5 MB/s.
