# A disk that may have forgotten

This design lost writes, and is gone. [suspects.md](suspects.md) has its successor.

## The problem

Raft is safe only if members remember their votes and acknowledgements. A node that comes back with an empty disk, or
one restored from last night, breaks that without knowing it. The Raft library either panics on such a node or, worse,
lets it vote. And from the inside a rolled-back disk looks exactly like a good one.

## What a node can know at start

A **witness** (`internal/disk/witness.go`) is 16 bytes outside the data directory, on a memory file system: the last
synced frame of the log. That gives three cases.

| The witness | The disk is | The node |
|---|---|---|
| names a frame that the log holds | current | goes on at once, even with two others down |
| names a frame that the log lacks, or the log is damaged | old | sets the directory aside and starts empty |
| is missing, because the machine rebooted | suspect | keeps silent and asks its peers |

The first plan was to write the witness only once the node was known to be current. But groups become current one by
one, and the witness is one for the node. So the doubt is instead written *into the log* as a record, and the witness
follows the log from the first moment. It then always means one thing: nothing was lost since the last process.

The witness also mixes in the kernel's boot id. One that had survived a power loss on a real disk would be behind the
log, and could vouch for a rollback.

## With a leader: a new id

The replica asks to join under a new Raft id, becomes a learner, and replaces its old id by joint consensus. To Raft the
old id has crashed, so Raft's own proof applies. A suspect keeps its log, so this usually costs three log entries and no
snapshot.

We looked for a way to do without the new id: let the leader confirm its term with three others, then let the suspect
catch up and vote again. It is unsafe. The suspect may have voted in the *next* term for the one node that was not
asked; that node can still win with the forgotten vote, while the suspect helps the old leader to commit. Closing the
hole means raising the term, which deposes a healthy leader whenever a machine reboots.

A suspect gives up its old id only when the leader first addresses the new one, and a leader takes one learner at a
time. Were two rebooted nodes to switch at once and a third then to die, the group would be stuck with its data intact
and too few voters.

## Without a leader: a fence and a floor

After a power loss all five are suspects, and there is no leader to join. "Ask any three peers and take the best" has
two known holes: a forgotten acknowledgement can complete a majority later, and a forgotten vote can be cast twice.

The usual cure attaches incarnation numbers to every vote. We found a smaller one. The trouble with a forgotten vote is
that its term has no bound, since a lone candidate can run ahead of everyone. So we gave it a bound: a replica grants a
pre-vote for term T+1 only after putting T on its own disk. Then nobody stands in T+1 before a majority has T. If four
replicas report terms of at most T, whatever one of them has forgotten was promised in T+1 at the latest. The four move
to T+2 (the **fence**), and only then report their logs; the best becomes each one's **floor**, and it helps to elect no
log that is behind it. `internal/replica/rejoin.go` has the argument beside the code.

The bound needed one more guard. The library counts a late pre-vote grant for an older term towards the current
campaign, so those are dropped before it sees them.

The simulator then corrected three things. An id whose node has already taken a new one is not waited for: the entry
that let the new one in was committed without the old, after everything that it ever acknowledged. Only voters set the
floor, since a learner cannot be elected. And a suspect raises no fence for its first 3 s while a majority is sound,
because a fence ends the election that they are holding. A review added a fourth: every change of voters is joint, even
of a single one, or the witnesses of the new set could all have missed an entry committed by the old.

## What it costs

With only three of five replicas present, and one of them suspect, no protocol can tell "nothing was written" from "the
write was on the two that are away and on the one that was rolled back". The node waits, says for how many, and names
`tappet node vouch`.

The simulator attacks all of this; [simulator.md](simulator.md) and [bugs.md](bugs.md) say what it found.
