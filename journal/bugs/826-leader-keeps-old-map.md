# B826: A node that cannot save the map goes on leading by its old one

A model that tested power cuts, clocks and far links found this on real processes of 0d1a02ad, and the lines of code below are those of that commit.
Its model-labelled class is "crash or hang", and it takes an ordinary fault.

A node that cannot save the map goes on leading by its old one, and every signal is green.

One node of five can write its log, but can create no file. Idle groups then merge. From then on, a write across groups gets `UNCERTAIN` every time if that node leads its first key, and another key was in a merged group. `tappet node remove` of a healthy node moves nothing in 25 s. All five nodes answer 200 at `/readyz`, and `tappet status` exits 0. Only the node's log tells. It failed 3 runs of 3, and the control passes. A disk that is out of blocks does no such harm, because its node stops leading.

**Cause:** `followMap` (internal/cluster/member.go:229) withholds the map from the engine until it is saved, and tells neither `leading` nor the health signals. So the engine posts letters to retired groups, and never learns of moves. By reading, a quota does the same while the log has spare files, and repairs and new groups wait too.

**Fix:** while the saved map is behind, treat the disk as full. Also count free inodes in `RealGauge`.

## State

It is open, and no fix has been tried yet. `open.TestLeaderKeepsOldMap` shows it, and is marked as expected to fail.
