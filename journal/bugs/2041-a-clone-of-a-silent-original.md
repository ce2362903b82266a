# B2041: a clone took over the archive while its original was down

**Who found it.** It was left over from [B1950](1950-a-clone-took-over-its-originals-archive.md), and a model that came later reproduced it. It was never in a release.

**How it showed.** A cluster was stopped, and a clone of it was started. The clone went on with the archive, or began a later history. `restore --at latest` then gave the clone's keys, the clone's pruning could remove the original's seconds, and the original gave up its own place when it came back.

**Cause.** The clone looked only for writes that it did not know, and there were none.

**Fix.** Rule A10 of [the specification](../../spec/archive.md). A cluster leaves the place as it is, unless one of its nodes has an address from which that was last written. One node is enough, so nodes may be moved or replaced one after another, and a recovery goes on from any survivor.

| Option | Verdict |
|---|---|
| Let every restart of the whole cluster begin a branch, which prunes only itself. | Each power cut would leave a week of objects for good, and a restore would have to ask which branch is meant. |
| Stop after every `tappet recover`, until an operator says to go on. | It misses a clone of all the disks, and stops the archive of a real cluster just after a disaster. |
| Go by the machine's name, id and network cards. | Containers get new ones at each start, so their archives would stop. |
| Go by the addresses in the map. | The cluster updates those by itself, and so does the clone. |
| **Go by the addresses in the last manifest.** | Chosen. It needs nothing in the map, and a clone that waits changes nothing. |

**Test.** `archiving.TestACloneLeavesTheArchiveToAnOriginalThatIsDown`.

**Cost.** A real cluster whose nodes all get new addresses at once needs another place, and its alert says so. The old place can still be restored from, but nothing prunes it. A manifest grows by one address for each node.

**What is left.** [B2042](2042-a-clone-at-the-same-addresses.md).
