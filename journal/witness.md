# Parts that go missing, and come back

## The problem

The consensus model takes a start's judgement for granted, and most lost writes since it was written came through that judgement. An
independent review found two more, and a node that wrote over its only copy after one start without its oldest file. Each earlier mend had
pictured a whole directory going back in time. These needed only a part of one to be away for a while.

## The model

[witness.murphi](../spec/witness.murphi) has no directories: a start finds any of the frames that were ever written. That is simpler than
listing the ways to copy and damage files, and leaves none out. Before W5, four frames took 59,000 states and five took 2.7M
(`go test ./spec -v -large -run Witness`).

Our guess was one doubt for all replicas, and that the frame after the witness's must follow it. Both are needed, and they were not enough:

- **A witness adopted another machine's frame.** A directory runs elsewhere for one frame, and comes back. That looks like a death between
  a sync and its note. Two witnesses then name one frame, and each vouches for its own sequel, with no start in doubt between them.
- **The `starts` file spoke for a log that it had never seen.** A newer one beside an older log made a known rollback a possible one.

One number in each frame mends both: the *run*, drawn at each start that no witness vouches for. It replaces the random record, and the
doubt moved into the frame beside it, so two kinds of record are gone. The next frame repeats the doubt; damage to a run's first frame used
to cost every group, and now costs none.

We also weighed having the witness note each frame before it is written, as well as after. But an append that fails on a full disk is tried
again with other contents, and a healthy disk could then be condemned.

## Not writing over the only copy

A start that cannot see a replica makes an empty one, whose base record ends the old one for good. Then checkpoints release the old one's records.

| Option | Why not |
|---|---|
| Refuse to start | Right for a sole node, and kept there. Any other would need an operator for what its peers can mend |
| Copy the directory aside | It needs twice the room, and a file that is put back would go into the wrong one |
| Keep only the segments that the start found | The gap after them would need a list of whom it harms, and could hide a doubt |
| **Write no base until the group shows that it lives, and release no log until then** | Chosen |

The sign of life is an entry, a snapshot or a request for a vote. Our first idea was any record at all, but a refused pre-vote brings a
higher term, and that is a record. A term with no vote promises nothing, so it waits.

The price was a log that grew for as long as a group was lost on most of its nodes, so the third option has since been added ([B73](bugs/73-a-lost-group-fills-disks.md)).
The choice also made snapshots simpler: a damaged one is no longer renamed, nor its replica dropped. And an error from the drive
that passes does no harm, since nothing was done about it.

All this needs the loss to be noticed. Each frame says which segment the log begins with, and none is deleted until a durable frame has let it go.
A segment is sealed, without a sync, once the next exists. The identity says that there is a log. A start that knows its end to be
gone begins a new segment, as the old frames may yet come back.

## What is left

- A newest file that is cut short or old, across a reboot, is a rollback that nobody can see.
- Once the newest file is put back the witness names another frame, so it takes `vouch --force`.
- Without `identity` the whole directory is set aside, and has to be moved back by hand.
- The snapshot of a lost replica stays on the disk if its group has meanwhile moved away.
