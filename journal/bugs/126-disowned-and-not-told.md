# B126: a directory that is disowned is not told while its group cannot commit

**How it showed.** Found by fresh seeds: 8500021803 and 8500100975 missed the 5 s at `8ea4910`, in the same way. They are the very same runs at `5c4a30c`.

**What happened.** In group 2 of the first, n5 is dead and n6's disk hangs. n1 moves to another machine, where it is a suspect, so the group stops. The leader records that copy, in an entry that it cannot commit.
Then n1 goes back to the directory that it left. Its witness vouches for that, so n1 takes itself for sound, and so does the judge of the 5 s. But the record disowns it (R5), and the group waits for a fourth node.

**Cause.** The wait is right: n1 has forgotten what its copy acknowledged, and [a node that has not caught up is no part of a majority](../../docs/guarantees.md#a-minority-refuses-and-a-majority-serves-again-within-5-s).
What is wrong is that n1 does not know. A leader ignores such a directory until it has committed without it ([B42](42-disowned-too-soon.md)). An election would tell it, but n6 still answers, so the leader stays.
So n1 does not say what it waits for, and a vouch finds nothing to do. [B109](109-disowned-after-a-move.md) was the same state, seen by another judge.

**What an operator sees.** The leader says that it cannot commit, and that it cannot count on any of the three. The group serves as soon as the dead node is back.
Or stop the node whose disk hangs: the leader then resigns, the directory is told and says so, and `vouch --force` works. Both were tried in the simulator.

**Why it first stayed open** (`sim.TestADisownedDirectoryDoesNotPassForSound`). To tell it sooner would let a record that is never committed disown a disk, which was B42. And it would not make the group serve.
The judge still goes by a replica's own word, so a rare fresh seed may fail in this way. It could leave out a directory that has come back, and lacks an uncommitted record of its copy.

By their stories, seeds 8700024198, 8700095470 and 8700124414 at `a57a2b9` are this bug too. The last is a group of three.

**Fix.** A replica with no leader already learns this from a report, and the model lets any report arrive at any time. So a replica now heeds a report's generation even while it has a leader,
and a leader sends one when an outdated replica answers its heartbeat. B42's guard stays: a report from a log that ends in an earlier term is ignored.
The node then logs that a copy of its disk has run, and no longer passes for sound. After a forced vouch the group served in the simulator. The test is unchanged but for its mark, and 8,000 seeds from 4500000000 passed.

**Cost.** If every holder of the uncommitted record then dies, the directory knows what it could otherwise not have known, and waits where it would have voted.
