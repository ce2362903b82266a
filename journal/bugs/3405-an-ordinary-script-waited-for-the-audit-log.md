# B3405: an admin's ordinary script waited for a failing audit log

A model that tried to break the fix of [B3401](3401-a-repeat-hid-an-unrecorded-flush.md) sent an admin's script with a token while the log could not be written. It flushed nothing, and yet got `UNCERTAIN`. No release had this.

**Cause.** That fix had every possible repeat wait for all of the log.

**Fix.** A repeat waits only if the line of some flush is still unwritten.

**Cost.** None.

**Test.** `front.TestAScriptThatFlushesNothingDoesNotWaitForAFailingLog`.
