# B1371: a quick load gets OOM while another cell has room

**Open.** A model that read the project's records for admitted faults saw that a test had been made to wait between its batches, after it failed one run in ten.

**How it shows.** A client writes 24 MiB to one group's slots as fast as it can, in two cells whose nodes may hold 16 MiB each. It gets `OOM`, which changes nothing, and the same write succeeds once groups have moved.

**Cause.** A cell sheds data by splitting and moving groups, which takes seconds. A write must be answered within 2 s.

**Why it is left.** Any load that is faster than the copies fills the cell in the end, so some writes must be refused. They could get `TRYAGAIN` while a move is under way, but stock clients give up on that within a second too. No code was tried.

A writer that kept retrying was refused six times in one run of two, for 0.4 to 0.9 s each. So to hold such a write for a second would pass the test, but only because its groups are so small.
A group of a real size takes longer to copy than a request may wait. And every `OOM` would then be a second late, as would the deletes behind it in a pipeline.

**Test.** `growth.TestNoWriteIsRefusedThoughItOutrunsTheMoves` is that test without its waits, and is marked.
