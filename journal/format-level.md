# One format level, and a table of slots

## The problem

There were separate numbers for the peer port's hello (4), its streams (9) and the directory (7), and peers needed an exact match. So no two builds could
serve together, and a start raised the directory's format at once. Also, a slot's group was computed from the number of groups, so one more group would have
moved half of all slots.

## What was done

The map holds the cluster's level, and a build speaks a range. A hello carries that range, and a node turns away a caller whose range lacks the cluster's level.
A map at a level that the build does not speak gives its own error, which stops the start. Treating it as damage, as any other unreadable map is,
would have had an older build fetch it again and write over it.

The first level is 10, above all the old numbers. So a build from before levels refuses a newer directory by its own check, with no new code.

The map also holds a table of slot ranges. A stored map with no level gets the table that the old arithmetic gave, and a test compares the two.
In memory the table has an array of 16,384 owners, so a request is routed by one load. Versions of a map share it.

## Raising the level

`tappet upgrade finish` asks every node which levels it speaks, and has group 0 raise the map's level to the newest. It refuses while any node is silent, because that
node might come back on the old build. The level only rises, so a late copy of the request does nothing.

A node can still go back between the question and the raise. We considered two phases, in which each node first pledges on its disk not to go back. That would leave some nodes
pledged if the command were interrupted, so that a roll back would fail although the upgrade was never finished. With one phase, the loser of that race is turned away at its next hello,
or stops at the first effect that it cannot read, and is whole again on the new build. It costs time, and no answer.

There is one level so far, so the store has no code that chooses between two. The test builds a next release from the source, with a few lines inserted: at its new level it writes a mark before
every effect, which this build cannot read. Five nodes go up, back and up again under checked load, and the test looks for the mark in their logs before and after the raise.
A build tag would have done too, but would have left a hook on the hot path of the real release.

Reading the hello for this showed that a caller with no cluster id could ask for any change but a removal or a split, so also for a setting. It may now only ask to join.

## The release's archives

`deploy/release.sh` builds four archives with plain `go build`. GoReleaser would do the same, but is a large tool for twelve lines.
The first archive called itself `(devel)`, because Go was set not to stamp builds, so the script now asks for that.
On a clone with a trial tag, `tappet demo` passed from the Linux archive, and from a `go install` of the clone's git URL. The other three archives were built, and not run.
