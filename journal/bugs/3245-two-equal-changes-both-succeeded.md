# B3245: two equal changes of the libraries both succeeded

**How it showed.** A model that checked a record of clients' requests sent the same `FUNCTION LOAD` at two plain addresses at once. Both succeeded in 42 pairs of 50, and two of `FUNCTION DELETE` in 45.

**Cause.** Slot 0 answered an offer with the id of its catalog. A sender that found its own id there took the offer for accepted, though the other sender's catalog had the same id.

**Fix.** An offer that is refused gets an empty id. The sender begins again, and then gets the error that Valkey gives. A resent offer has a token, and so still gets its first answer. A sender of release 1.2 understands this too, so it needs no format level.

**Test.** `libraries.TestOfTwoEqualChangesOnlyOneSucceeds`.
