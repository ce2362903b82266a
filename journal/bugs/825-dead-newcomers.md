# B825: Newcomers that died at once could never be removed

A model that tested a cluster that changes shape found this. Five nodes joined a cluster of five and died. The controller made a cell of them and added groups there.
Every `tappet node remove` then said that group 21 had lost its majority, and the split never ended.

## Cause and fix

`Map.Retire` asked for a majority of every group, also of one that has no voters and no data yet. `mayMove` already knew that such a group can go anywhere. `Retire` now passes over it too.

The tester also suggested growing only into a cell whose nodes are up. That was left out: nodes can die just after the groups are added, so the removal has to work in any case.

## Test

`controller.TestNewcomersThatDiedAtOnceCanBeRemoved` kills the newcomers after 0 to 3 s. It fails without the fix, with the same words. The tester's script passes.

## Cost

None.
