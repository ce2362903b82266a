# B3681: a leader kept every one of a series of ever shorter commands

**Who found it.** A run of CI, in which `memory.TestAReadersEverShorterCommandsKeepToTheMemoryBound` saw a node hold 602 MiB of its 536. That test had passed in five earlier runs.

**How it showed.** One reader sent `EXISTS` with 2,000 long keys, then 1,999, and so on. With a quicker client than the test's, 620 MiB were alive after 80 commands, and release 1.2.0 had under 40.

**Cause.** A group's runner reuses its lists of arguments and keys. Each shorter command left one word of the last behind the end, and that word kept all 8 MB alive.
Release 1.2.0 hid this, since a group that logs nothing dropped those lists at every tick. To save garbage, `b71104d2` let a busy group keep them for 5 s. The test failed only if its client sent about 50 commands in that time.

We first suspected the doubling of buffers in [B3680](3680-full-pools-passed-the-bound.md). But the build before that had it too, and a bisection found the commit.

**Fix.** The lists are cleared before each use, and after each batch. The quick client now leaves under 40 MiB alive.

**Cost.** A few stores for each command, which we did not time.

**Test.** `command.TestARunnerKeepsNoWordOfItsCommands`, which does not depend on time.
