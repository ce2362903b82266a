# B1044. A group that had moved to a spared cell was founded a second time

**Found by:** a model that tested the operator's tools.

**How it showed.** A recovery was run while another cell was switched off, on a survivor that had missed some merges. Once that cell was back, some groups stayed on three nodes, and its nodes were never ready.

**Cause.** The first guess was that those nodes kept something of a retired group. Their replicas showed worse: the groups had moved to that cell, which the survivor's map did not say.
Group 1 had two leaders that both committed, one for each history. No wrong answer was seen, but none was looked for.

**Fix.** As for [B1043](1043-a-recovery-ends-a-sound-cell.md), such a cell must be up, or be given up (F10). That fix at first only let the operator's naming of the nodes lift the refusal, which left them unfenced.

**Test:** `TestTheMapIsNotFoundedAgainWithoutACellThatIsToComeBack`.

**Cost.** That of B1043. A dead node that holds no group must be named too.
