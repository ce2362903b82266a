# B90: removing a sound node left groups to a full disk

**How it showed.** Found by an independent AI model that tested the operator's tools. Of three nodes, one had a full disk, and all groups served. `tappet node remove` of a sound one was accepted, and groups stopped, the map's too.
If the full disk was then replaced, they stayed stopped for good, though two nodes held every write. Five nodes with two full disks did the same.

**Cause.** Two guards ask whether a majority is left. The map's went by who is up, and the leader's by who answers heartbeats. A node with a full disk does both.

**Fix.** A leader counts a voter as live for a change only if its disk takes writes. That holds for every move that has yet to change its voters.
And `node remove` refuses if a group's leader says that it cannot count on a majority of those that would stay. The model allows any change at any time, so it is unchanged.

**Tests.** `consensus.TestNoVoterLeavesIfThoseThatStayCannotStore`, and `tools.TestNoRemovalLeavesAGroupToAFullDisk` on real processes.

**Cost.** A refusal takes 3 s, so that a voter which was late for a moment causes none. A disk that fails during the change itself still stops a group that is going down to two voters, as it would just after.

**Review.** An independent AI model saw the refusal for full, hung and slow disks, and could remove the sick node. When a disk failed just as the moves from three nodes to two began, 39 groups were kept safe, and the first two, the map's included, stopped.
