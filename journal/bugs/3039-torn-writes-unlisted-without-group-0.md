# B3039: no torn write was listed if group 0 was lost

**Who found it.** A model that tested the archive, restores and salvage on real processes.

**How it showed.** After the loss of the cell with group 0, the plan listed none of 80 to 180 torn writes.

**Cause.** The survivors had stored their halves, but only a manifest says what a piece holds, and those end with group 0.

**Fix.** Each node remembers the pieces that it has stored until a manifest lists them. `recover --archive` now asks the survivors for those lists, and reads the pieces with the rest.

**Other ways.** Pieces with signed headers would outlast a restart of the survivors too. That is a new stored form, and every reader would have to list and open the unlisted pieces to find them.

**A survivor that restarts** forgets its list, and after a power cut it has not even stored its last second, which headers would not mend. But it keeps those entries, and spools them again at its start. It only lacked a folder for them, which the sealer names.
So when `recover` asks, such a node finds the archive's end by itself, and stores them. It does not do so unasked, since a clone without group 0 would then write to its original's place.

**What is left.** A node that has served for long before its restart may have dropped those entries. The command then finds a hole in that group's log, names the group, and exits 3.

**Tests.** `TestTornWritesAreListedThoughGroup0IsLost`, `TestTornWritesAreListedThoughTheSurvivorsHaveRestarted` and `replay.TestASurvivorsLogThatTheArchiveLacksIsNamed`.

**Cost.** The command reads up to 256 more pieces of each survivor.
