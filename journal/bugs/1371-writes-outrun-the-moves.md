# B1371: a quick load gets OOM while another cell has room

**Open.** A model that read the project's records for admitted faults saw that a test had been made to wait between its batches, after it failed one run in ten.

**How it shows.** A client writes 24 MiB to one group's slots as fast as it can, in two cells whose nodes may hold 16 MiB each. It gets `OOM`, which changes nothing, and the same write succeeds once groups have moved.

**Cause.** A cell sheds data by splitting and moving groups, which takes seconds. A write must be answered within 2 s.

**Why it is left.** Any load that is faster than the copies fills the cell in the end, so some writes must be refused. They could get `TRYAGAIN` while a move is under way, but stock clients give up on that within a second too. No code was tried.

**Test.** `growth.TestNoWriteIsRefusedThoughItOutrunsTheMoves` is that test without its waits, and is marked.
