# B3039: no torn write was listed if group 0 was lost

**Who found it.** A model that tested the archive, restores and salvage on real processes.

**How it showed.** After the loss of the cell with group 0, the plan listed none of 80 to 180 torn writes.

**Cause.** The survivors had stored their halves, but only a manifest says what a piece holds, and those end with group 0.

**Fix.** Each node remembers the pieces that it has stored until a manifest lists them. `recover --archive` now asks the survivors for those lists, and reads the pieces with the rest.

**Other ways.** Pieces with signed headers would outlast a restart of the survivors too. That is a new stored form, and every reader would have to list and open the unlisted pieces to find them.

**What is left.** A survivor that restarts before the recovery forgets its list. The plan says so.

**Test.** `TestTornWritesAreListedThoughGroup0IsLost`.

**Cost.** The command reads up to 256 more pieces of each survivor.
