# B1950: a clone took over its original's archive

**Who found it.** The archive's author reasoned that it could happen, and a model that tested the archive reproduced it. It was never in a release.

**How it showed.** A node that ran on a clone of another's directory, as a staging machine does that starts from a snapshot, archived to the same place with no complaint.
It wrote a later history, which restores prefer, and whose pruning removes earlier ones. An original that came back after its clones had run went on archiving too.
A plain copy of the files does not serve by itself. But with `cp -a` of one node of three, two new nodes and `tappet recover`, `restore --at latest` gave the copy's value of a key while the original was still archiving. It now gives the original's.

**Cause.** A clone has the cluster's id and its signing key, so the label let it in. It did notice that the archive was ahead of its logs, but took that for a disk that had gone back, for which the cure was a new history.

**Fix.** Rule A9 of [the specification](../../spec/archive.md). A cluster that finds another's work in the place replaces its signing key, and the check of the label then keeps it out for good.

| Option | Verdict |
|---|---|
| Have a restore refuse histories that overlap in time. | They also overlap after a clock has gone back, and the clone would still prune. |
| Have a new history wait while another is being written. | The clone would take over at the original's next restart. |
| Turn the archive off. | In a real cluster whose disk has gone back, no alert would fire. |
| Note in the map that the archive is halted. | Every write, the pruning and the settings would each have to heed that. A new key needs no further check. |
| Tell a clone's manifests by the times of their cuts. | A manifest need not have a cut. So each sealer has a random id, and the map lists the last 16. |

**Test.** The three in [clones_test.go](../../internal/lab/e2e/archiving/clones_test.go). One replaces a test which required that a node that had gone back began a new history in the same place.

**Cost.** A single node whose disk has gone back needs another place. A new history's first manifest comes 3 s later if the place has another, and each new leader of group 0 changes the map once.

**What is left.** This fix needs the original to have written since the copy was made. [B2041](2041-a-clone-of-a-silent-original.md) is the rest.
