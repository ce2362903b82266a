# B59: a node with a wrong MTU took its groups back within seconds

Found by an independent review of `8d8a9ea`.

**How it showed.** A node's packets of over 1,400 bytes were lost. It lost its 13 groups within a second, led six again after five, and lost those too. The guarantees say that it takes them back from 25 s later.

**Cause.** The rest went by how a group had left. A hand-over or a resignation began one, and a loss against the node's will counted as an accident the first time. But one lost packet
stops all that is behind it, so the followers elect another after 400 ms, before the node is sure enough of its rival to give way. The worst faults got the shortest rest.

**Fix.** The rest goes by the measure. A node that has had a rival for the last 200 ms rests, however the group left. A pause or a split gives it none for so long, and still begins only the probation:
such a fault shows in a follower too, so a node that seems well after it is.

**Rejected.** To rest after every loss is simpler. But each pause or split would leave a node idle and *degraded* for 25 s, and a second one for 50.
A rival at any moment of the last 160 ms was not enough: a split of half a second passed for a fault of the leader's (`TestALeaderIsDeposedAndElectedAgain`).

**Tests.** In `sim`: `TestANodeWithAWrongMTURestsBeforeItLeadsAgain`, and against resting too readily, `TestANodeDoesNotRestAfterAPauseOrASplit`.

| On five real processes, one run each | Before | After |
|---|---|---|
| Packets dropped by `nft` (the review's script): it leads again after | 3 s | 28 s |
| Elections in those 30 s | 32 | 21 |
| `go run -C audit . -only cases -cases B59` | leads again after 1.2 s | holds |

**Cost.** A node that hears its peers, and is not heard for half a second, now leads nothing for 25 s, even if that was an accident.

**The limit.** A node that also stops hearing its peers cannot tell the fault from a split. It gets no group back until it has been heard for 2 s, and rests if it loses one in the probation.

**Seeds.** With this, B66's remainder and B78, none of 10,000 failed, as without them (`go test ./internal/lab/sim -run TestSeeds -first 590000000 -seeds 10000`).

**Review.** An independent review gave two to five nodes such a fault in turn, and then killed or paused the two that led most. In 60 runs the longest gap between writes was 0.6 s: a node that rests still stands, half a second later.
None of 40 single pauses of 300 to 700 ms began a rest. Two within the probation do, as they did before this fix, and a busy machine can cause those. The groups are then back after 35 s,
so `e2e.AwaitPreferredLeaders`, which waited 30 s, now counts those from the end of a rest. That is only for setting up: after a test's fault, `AwaitLeadersBack` allows 30 s as before.
