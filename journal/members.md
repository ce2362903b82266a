# Changing members without losing the leader

## The problem

The library acts on a change of members when a replica *applies* it, and each replica learns of the commit in its own time.
If the leader dies just then, the survivors disagree about who votes. That is safe, but a review found two ways in which
it lasts for ever. The longest log may be on a node that knows that it is out, while the rest still need its vote; or on one
that the rest know to be a voter, while it thinks itself a learner. It refuses their shorter logs, and does not stand.

The same lag was behind two earlier bugs, which we had mended with a note in the leader's memory of when followers would
know. And a move was declared over when gossip named the right nodes, which a dead node's last report can do by accident.

## Learning of a commit without a leader

The Rust port of the library puts the commit index in its vote messages. We did not want to reach into those, and already
had a message for a replica with no leader, to ask how it could join. So its answer now carries the sender's configuration,
and the position of the entry that made it. Whoever holds that entry commits up to it. One exchange serves for joining,
for leaving, for redirecting clients, and for this.

The asker must take the sender's term as well. The library acknowledges an append below its commit index without comparing
entries, so a leader from before the commit could count an acknowledgement for an entry that the follower does not have.

## When the old voters can go

Whoever holds change k+1 has the commit of change k on its disk. So after leaving a joint configuration the leader makes one
more change, an empty one, and until then the configuration lists the old voters as still needed. "They may go" is then a
fact in the log that any replica can pass on, and not the opinion of one leader.

We first meant to demote departing voters to learners, and let their removal be that last change. But a leader cannot tell
such a learner from one that is joining, and adding a voter has the same lag with nobody to demote.

## Epochs

Each move has an epoch, the version of the map that ordered it, and each change carries the target that it serves. A leader
follows the newest target that it has heard of from anywhere, so one with an old map carries a move on, where it used to stop.
A report says "epoch 8 is over". That stays true for ever, so it does not matter how stale the gossip is.

## One learner's seat

There was one, so that two rebooted nodes could not both give up their votes. Nobody gives up a vote any more, and a hung
node could keep that seat for good. Each node now has its own.
