# B510: a leader stepped down though only it could win

A model that audited the journeys found this with seed 8510010284 of the simulator. Leases are on, and round trips grow to over 300 ms just as a bare majority is left. The group served again after just over 5 s.

## The cause

The leader resigned at 3.6 s, on a rival's report that was older than the loss of two nodes. It cannot do better there, since it cannot tell dead nodes from its own cut links. The time went into what followed.

| At | What happened |
|---|---|
| 4.0 s | The heir asked for votes, but lacked 15 entries, so the old leader refused. It then put off its own campaign, in case the heir should win without it. |
| 5.3 s | It stood. One voter had not finished waiting for a fitter candidate, and dropped the request. |
| 6.4 s | It asked again, and won at 7.1 s. |

## The fix

- A replica waits for others only if one of them could win without it (`Replica.Needed`). That now covers the whole wait after a resignation, and the wait after a vote that it refused.
- A voter that is not yet free keeps the request for a pre-vote that has the longest log, and answers it when it is. To Raft, that is only a late message.
- A follower forgets a leader that stands again, as it already did when that leader asked who led. [The study of floods](../steady-tests-floods.md) had named that cure for a needless second election.

None of these changes who counts, or what a vote promises.

One other cure was weighed and not built. A leader that has resigned could vote as if its log ended at its commit index, so that its heir would win. That would change Raft's own rule for votes.

## The tests

`consensus.TestOneThatHasResignedStandsAtOnceIfNobodyElseCanWin`, `TestARequestThatCameDuringAPromiseIsAnsweredAtItsEnd` and `TestAFollowerForgetsALeaderThatStandsAgain` each fail without their part. They rest on no seed. The seed passes too.

## The cost

A replica with no leader keeps one more message. A stalled leader that nobody can replace is elected again half a second sooner.
