# B869: The old build still runs after `upgrade finish`, with a map that it cannot change

**Class:** other promise. **It takes** a rare event: a crash just as the command returns, and then a start of the old build. It was found by a model that tested the operator's tools.

## How it showed

Three nodes of commit 0d1a02ad were upgraded one at a time to commit 661c3157, which adds format level 11. `tappet upgrade finish` printed "Raised the format level from 10 to 11. No node can go back to an earlier release now." The nodes were killed at once. All three `member` files still had level 10, and the old build started on all three directories and took writes.

Group 0 did hold the map of level 11, which that build cannot read. So `tappet config` failed with "unusable cluster map". By reading, so does every join, removal, repair and split. Yet `/readyz` answered 200, `tappet status` exited 0, and no log named the level. No data was lost, and starting the new build again cured it.

It showed in 3 runs of 3, and in one more with five nodes. It did not show with a second's wait before the kill (2 runs), nor with SIGTERM (1 run).

## The promise

After `upgrade finish`, an old build refuses the directories and leaves them untouched (docs/nodes.md).

## The cause

Only the map in the file `member` keeps an old build out (`decodePlace` in internal/cluster/record.go). `Member.upgrade` in internal/cluster/upgrade.go returns once group 0 has committed the new map, and `Admin.FinishUpgrade` in internal/ops/admin/upgrade.go waits for nothing more. Each node saves the map a little later. The command also succeeded while one node was cut off from its peers, and so could not have heard of the new level at all. The old build then ran on that directory even after a wait.

`Update.revise` in internal/cluster/controller/update.go takes `placement.ErrLevel` for a passing failure, so the node neither exits nor reports it.

Level 11 had no new stored form when this was tested. Once it has, a node might log such a form before it has saved the map, and the old build would then open that log.

## The fix

`upgrade finish` succeeds only once every node says that the map on its disk has the new level. If one has not within 20 s, the command fails, names it, and may be run again.

`releases.TestARollingUpgradeAndARollBackFailNoRequest` now reads each directory as the command returns, and `admin.TestANodeHasALevelOnlyOnceItHasSavedIt` covers the wait.

## The cost

The command takes as long as gossip does to reach every node. If it fails or is interrupted, the old build may still start on some directories, as nothing can be added to that build.
