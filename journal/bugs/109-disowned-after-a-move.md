# B109: the simulator took a disowned directory for recovered

**How it showed.** Found by fresh seeds: with 7300025328, a healed cluster of four did not settle. It fails at `ed50dd1` and `c44d2fb`.

**What happened.** n1's disk is full, and entries 29 to 39 wait. n3 moves to another machine, and the leader records that copy in entry 40. At 5.39 s n3 goes back to the directory that it left, which ends at 39.
From then on it counts for nothing (R5), and the leader ignores it until the group has committed without it ([B42](42-disowned-too-soon.md)). At 5.78 s entries up to 39 are committed, and n3 applies them.
The simulator takes n3 for recovered, and moves n4. So two of four are unsound, and the groups wait for an operator. The simulated one never vouches for a node that has left a directory behind.
Seed 8100078616 did the same to a group of three at `5c4a30c`: its n3 ended at 98, and the record was entry 99.

**Cause.** The judge was wrong, and the store right. The fault model harms a disk only while a majority is sound without it. The judge asked of a directory that had come back only that it apply an entry which was *committed* since.
But these entries were *made* before, and n3 lacked the one that disowns it. [The model](../../spec/README.md#what-may-go-wrong) asks for an entry that was made since.

A real operator is told. From 4.9 s until n4 moved, both leaders said that they lacked n3, and could not commit. To tell n3 sooner would not have made it count.

**Fix** (`machine.recovered`). Such a directory has not recovered while it lacks a change of its own term. That is narrower than the model's rule, so that the next fault comes as soon as before in all other runs: it drew 3 of 2,000 seeds anew.
A healed cluster must still settle in the same time, with every machine recovered. The store is unchanged.

**Tests.** `sim.TestADirectoryHasNotRecoveredWhileItLacksTheRecordOfItsCopy`, which has the old judge as a planted bug; `sim.TestASeedInWhichADiskIsDisownedJustAfterAnotherMoves`.

**Review.** An independent review agreed that the old judge was wrong, as the unchanged spec asks for an entry *made* since the return. It found the new one as strict, and both seeds fail again with the old one put back.
