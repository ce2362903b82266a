# B2244: a `rejoin` that was killed left part of a list

**Who found it.** A model that killed the standby's commands half way. It was never in a release.

**How it showed.** The file of lost writes was there, but unfinished, with nothing to show that. Running the command again was refused, since the file existed. Nothing had been erased.

**Cause.** The list was written under its final name.

**Fix.** It is written beside that name, and renamed once it is on the disk.

**Test.** `TestAListOfLostWritesAppearsOnlyWhenItIsWhole` in [standby_test.go](../../cmd/tappet/standby_test.go).

**Cost.** None.
