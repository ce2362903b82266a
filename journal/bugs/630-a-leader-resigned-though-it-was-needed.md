# B630: a leader resigned though every vote was needed

A model that audited the release found this with seed 9630075500 of the simulator. One node of five is down and two have rebooted, so an election needs all four votes. Leases are on.

## The cause

The audit took it for a failed hand-over, and could not say why nobody was elected afterwards. It was a resignation. The new leader's links were jammed, and a peer could reach a majority without it, so it gave way.
But that majority had two suspects in it, and so was no quorum. The heir lacked one entry and was refused. The old leader then waited 1.4 s for others that could not win, and its first two requests were dropped by a voter that was not yet free.

## The fix

`Replica.Needed` now weighs the voters' standings, and a leader does not resign for a rival while it is needed. The waits that followed are those of [B510](510-the-only-one-that-can-win.md).

## The tests

`consensus.TestALeaderIsNeededIfTheOthersAreNoQuorumByTheirStandings` and `leading.TestAStalledLeaderResignsOnlyForARival` fail without the fix. The seed passes too.

## The cost

A slow leader keeps such a group until its suspects have caught up, or it can hand the group over.

Two planted bugs had to follow. With a snapshot that is dropped for its term, `TestASnapshotOutlastsASuspectInACrashLoop` now passed, so `TestASnapshotOutlastsItsTerm` forces the changes of term, and catches it.
A quorum of two of two with a suspect is now caught a step sooner in the same scenario, as a second vote and not as a second leader.
