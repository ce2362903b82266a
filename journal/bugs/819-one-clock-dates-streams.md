# B819: One wrong clock dated streams and scripts once another node was stopped

A model that tested power cuts and clocks found this. One clock of three was an hour ahead, and another node was stopped, as in a rolling restart.
`XADD` then put ids an hour ahead, `XAUTOCLAIM` took a job that was 3 s old, and a lock that went by `TIME` was given twice.

## Cause and fix

The leader forgot the clock of a voter that was not linked. Of the two that were left, it believed its own. Commands now run by [the agreed time](../agreed-time.md), in which a stopped node's clock still counts.
`EXAT` and `PXAT` had the same mistake in a stronger form, since they went by the leader's own clock even with all nodes up. They use the agreed time too.

A node that has never heard some voters can still be misled, which is [B892](892-a-clock-that-was-never-heard.md).

## Tests

`group.TestAStoppedNodesClockStillOutvotesTheLeaders` and `group.TestAnAbsoluteExpiryGoesByTheAgreedTime` both fail without the fix. The tester's script passes.

## Cost

A leader sorts its voters' clocks once in each turn that has a request. It used to do so only for tokens, scripts and streams.
