# B3048: a takeover went ahead beside a cell that served

**Who found it.** A model that tested the archive, restores and salvage on real processes.

**How it showed.** One cell of two was lost. `restore --take-over` succeeded, and both clusters sold one seat.

**Cause.** The guard compared the operator's clock with the time of the last cut, and no cut is made while a group is stopped.

**Fix.** It goes by no date. It asks at the old nodes' client addresses, which manifests list from format level 13, and refuses if the old cluster answers. It then watches the place for 10 s, and refuses if a manifest or a piece is added. Watching alone is not enough: without group 0 there are no manifests, and the survivors stop storing pieces when they are idle, or after 256. Asking alone is not enough either, since the operator's machine may not reach them.

**What is left.** Nodes that can reach neither the place nor the operator go unseen, and a backup gives nothing to watch. The command has [since come to ask for the operator's word](3647-a-takeover-that-could-not-check.md) then.

**Tests.** `replay.TestAnArchiveGrowsThoughItGainsNoCut` and `TestNoClusterIsTakenOverWhileOneOfItsNodesAnswers`.

**Cost.** A takeover from an archive always takes 10 s longer, and up to 10 s more for every 64 old addresses that drop packets.
