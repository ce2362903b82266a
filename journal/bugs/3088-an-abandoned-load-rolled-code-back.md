# B3088: an abandoned load replaced a later one

**How it showed.** A model that checked a record of clients' requests found it. A proxy froze during a `FUNCTION LOAD`, the client gave up, and a later version was loaded elsewhere. The proxy woke, and put the old code over that.

**Cause.** Only a flush of keys asked whether its client was still there. A change of the libraries read the newest catalog, edited it, and began again as often as it had to.

**Fix.** `LOAD`, `DELETE` and `FLUSH` ask just before each edit, by the rule of a flush. Slot 0 takes an edit only if its catalog is still the one that was edited, so a pause after the question cannot undo a later change.
To ask before every step, as a flush does, would have left half of a change for others to finish.

**What is left.** Within its usual time, an address goes on for a client that has closed its connection, since that may only have sent its commands and left. Such a load is an unanswered write, and may still take effect.

**Test.** `front.TestNoLibraryIsLoadedForAClientThatHasGivenUp`.
