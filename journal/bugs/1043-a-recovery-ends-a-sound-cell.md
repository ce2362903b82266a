# B1043. A recovery ended a cell that it had spared

**Found by:** a model that tested the operator's tools.

**How it showed.** Group 0 was recovered on a survivor that had missed a join, while the other cell was switched off. The command said to bring that cell back. Its five nodes then exited for good, with the only copies of half the keys.

**Cause.** The new map was made without theirs, which had a node that it lacked. Rule F2 ends any node with such a map, since the numbers are used again.

**Fix.** The plan is refused until those nodes are up, so that their map counts, or until the operator gives a backup or names them with `--give-up`. Either gives them up.
To let them back in afterwards, two maps that give one number to different nodes would have to be joined. That was not tried. Salvage still refuses the directories of nodes that have been ended in this way.

**Test:** `TestTheMapIsNotFoundedAgainWithoutACellThatIsToComeBack`.

**Cost.** An operator who has lost group 0 and another whole cell, and has no backup, must now name that cell's nodes.
