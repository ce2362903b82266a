# B2083: an incomplete list of lost writes left out entries that it still had

**Who found it.** A test on real processes, in which a primary wrote 100 MiB while it was cut off. It was never in a release.

**How it showed.** `rejoin` rightly said that the list was incomplete, but listed nothing at all of a group whose remaining log had no mark.

**Cause.** Changes were gathered only from the cut's mark on. A primary that is cut off logs no marks, so all that it had left came after the cut and was passed over.

**Fix.** Changes are gathered from the start, and dropped only when a mark shows that they come before the cut.

**Test.** `TestWhatALogHasLostAfterCut5` in [lost_test.go](../../internal/core/standby/lost_test.go).

**Cost.** An incomplete list may have a few changes from before the cut.
