# B974. Nodes of an earlier recovery ended those of a later one

**Found by:** a model that read the fence, and saw that a node obeys `Lost` before it checks the answer's tip.

**How it shows.** A cluster is recovered on two nodes, which are then lost too. It is recovered again on one of the first three. When the two are started, they tell that node that it has been given up, which ends it for good. The test shows that answer.

**Cause.** Each side's map gave the other up, and nothing said which was the operator's last word. The tips cannot say, as they differ after every recovery that admits a node.

**Fix.** The map records when nodes were last given up, and a hello carries that. No node tells the caller of a later recovery that it is lost.

**Test:** `TestOfTwoRecoveriesThatGaveEachOtherUpTheLaterStands`.

**Cost.** The map has a new field from format level 11 on. Before `upgrade finish`, two such sides still end each other.
