# A directory that was left behind

## The problem

An independent review sold a seat twice with one old directory and no reboot. A node is copied to another machine, runs there, and falls
back to the first. That machine's witness has been idle, so it names the last frame of the old copy, and the copy is sound. Another
`--witness-dir` does the same. [The model](model.md) had taken the witness for granted, so it could not have seen this.

No file on the first machine can know what happened on the second. So either every start is doubted, or the peers must know.

## Options

| | Why not |
|---|---|
| No witness: every start is a suspect | One restarted process would stop a group with two nodes down, and two rollbacks without a reboot would lose a write. Both are promised |
| A new Raft id whenever the machine's id changes | Containers and cloned images have no id worth trusting. A cluster that moves whole would have no voters left |
| A witness that goes stale after some seconds | Moving, voting and falling back takes under a second |
| **The entry that clears a replica records its generation** | Chosen |

A copy always starts as a suspect, and what clears it is committed by a quorum that holds without it. So every majority with the old
directory in it also has a holder of that entry. Only a holder can lead, and it does not count a generation that its log has outdated.

It replaced the old way of clearing, where the leader noted the index at which it first heard of an incarnation, and named that incarnation in a heartbeat.
An entry that records a random number was plainly made after that was drawn, so the replica now decides by itself. The leader needs no
case of its own, and that case was the review's second lost write: it was sound on applying an entry that its disk did not have.
The price is one more commit after a reboot, as a leader's first entry no longer clears anyone.

## What went wrong on the way

We wrote a first version while the model was being extended, and the model and the simulator changed it four times before it was committed.

1. **Requests named the addressee's generation,** and the old copy was to demote itself before it answered. The model's version has the receiver judge
   each answer as it arrives, which is fewer fields and does not depend on how old the request was. We took that.
2. But then, with no leader, nothing told the old copy. It called itself a voter while nobody counted it, and an operator would have had no
   way on (4 of 3,000 seeds). The reports that leaderless replicas exchange now carry the generations.
3. **Generations rose by a random step.** A disk that was rolled back twice could draw lower the second time, be cleared, and be
   demoted much later by whoever remembered the first (1 of 4,000 seeds). A generation is now a count and a random number, and
   only the count orders them. Only the log is evidence, too: not what a replica has merely heard.
4. An idle leader never learned that a follower with a tied count had forgotten entries, since it had nothing to record. A follower now
   rejects a heartbeat whose position it lacks.

We had also meant to drop a record when its replica left the group. An id can be let in again, and the model loses a write that way. Records
now stay. At first only 256 did, which was the same mistake ([B77](bugs/77-forgotten-generations.md)).

## What a reader found

An independent review then lost a write with four voters, a size at which the model had not been run. Three of four cleared a copy, itself among them, so only two others
held its record. One of those was rolled back, and with the old directory and the fourth node it made a quorum. A quorum with a suspect must now be a
majority *without* it, and not merely meet every majority. That changes only groups of four, which now bear no more than groups of three do.

It also stopped a majority. A leader can now serve while it is a suspect, and its own acknowledgements stayed a suspect's once it was cleared. The model had shown that too.

## What cannot be had

Two nodes that move at the same time are cleared by four of five, themselves among them. If both then go back, the two old directories and the fifth node see
what they would see after two plain restarts. The model shows that, and the like for a move beside a rolled-back disk. So a directory that will be gone back to counts as the one deceiver
until its copy is recorded. After that any number may return.
