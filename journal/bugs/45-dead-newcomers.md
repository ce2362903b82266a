# B45: newcomers that died during a move could never be removed

Found by an independent review of `8d8a9ea`.

**How it showed.** Five nodes joined five, and died before anything was copied to them. Every group had five live voters,
but `node remove` refused each newcomer: "group 1 has lost its majority".

**Cause.** `Retire` took the members that the map wants for the voters that a group has. And the layout kept a place for any member that is down, even one that had never taken it.

**Fix.** The map cannot tell how far a move has come, so the controller goes by the group's leader. A node that is down may leave a moving group that still commits,
and is not held back by groups that never had it. A group that changes course leaves out the dead that it was still waiting for, if its cell has others.
A node that is up, or whose group has stopped, is refused as before, and no move starts towards members that lack a live majority.

**Tests.** `placement.TestDeadNewcomersCanBeRemoved` (45 shapes), `TestRetireRefusesAmidMovesToo`, `members.TestNewcomersThatDiedCanBeRemoved`.

**Cost.** None. Where the dead still fill a cell, the first removal waits for the others, as it does for any two dead nodes in one cell.

**Review.** An independent review found no way for a removal to cost a majority or data. A leader's word may be stale, but it only lets the node be marked as leaving:
the node votes until each group's log lets it go, and both the map and the group still check for a live majority before each step.
6,000 random runs of joins, deaths, removals and replacements amid moves all came to an end.
