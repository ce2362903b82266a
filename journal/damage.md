# What one flipped bit costs

## The problem

All of a node's groups share one log, and any damage in it cost the node its whole store. An independent review flipped one bit on
each of three nodes, in different places, and all 60 groups stopped until a restore, with nearly every byte still there.

## Options

These were weighed on paper. The standing for [a disk that has gone back](suspects.md) made them possible: a replica can now lose
its newest records and keep the rest.

| | A damaged frame costs | Why not |
|---|---|---|
| Keep the log up to the damage | every group its word | That is a rollback of all of them, so three nodes still stop everything |
| Keep the groups that have had a checkpoint since | about half, and all in a young cluster | It comes free, and is part of the choice |
| Correct the bit from the checksum | nothing | A torn frame of 1 MB would be "corrected" into a valid one about once in 500 times |
| Number each group's records | the groups in it, and every idle one | An idle group has no later record to show that it lost none |
| **Each frame lists the groups of the one before** | the groups in it | Chosen: about a byte for each of them |

The list is in the next frame because the damage may be anywhere in this one. It comes with the checksum of the frame before that, which
shows that exactly one is missing. (At first that held even after an earlier skip, when it was not true; a review lost a write that way.) Nothing is rewritten: the damaged frame stays until its segment is released, and each start reads it the same way.

## What is left

A busy frame holds a good part of the groups, so three damaged nodes can still have one in common. The records that an interrupted
replica wrote after the damage are [kept until it has been replaced](witness.md), but no tool reads past the gap.

Since no two frames [share a block](direct-writes.md), a lost block of 4 KiB costs what a bit does. After 10 s at 20,000 requests a second, one random
block of the written log on each of three nodes of five cost a node 1 to 22 groups of 61, and stopped none in eight trials; it used to stop up to 47.
One bit in the founding frame still costs a node every group until the next checkpoints, as all wrote in it.

## Where the log ends

To notice a missing newest file, we first wrote a seal at the end of the one before. It was not synced, and could not be written at all after a fork, so an independent
review lost a write both ways. The `identity` file now has the newest segment's number, before that has a frame. It costs one small durable file for each segment.

## When a damaged replica may write

Its base replaces whatever was out of sight, so it must wait until the group is known to live elsewhere. We tried three signs of that: it takes an entry or casts a vote; it hears
a leader; it is level with a leader. Two reviews broke them in turn, the last with a paused and deposed leader, as the damage had taken the replica's term back too. Each showed a leader,
and none a quorum. The only proof is a commit that is newer than the start, and the replica needs one anyway, to be cleared. Until then its word counts for nothing, so none of it need be on
disk. It now catches up in memory and writes its base as it is cleared, and the three signs are gone.
