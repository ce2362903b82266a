# B1799. The audit log gave no database or client for a script's flush

**Found by:** a model that [tested the new features](../trying-limits-and-moves.md) before their release.

**How it showed.** An admin's script emptied database 4 through a plain address. Its line had no `database`, which is how database 0 is shown, and had only the forwarder's address.

**Cause.** A connection's scripts shared one function for their records. Only a limited user's got one of their own, with the client's address, and none had the database.

**Fix.** An admin's forwarded script gets one too, with both, if there is an audit log.

**Test:** `plain.TestAScriptsFlushIsRecordedWithItsDatabaseAndClient`.

**Cost.** Such a script makes two more allocations, by our reading of the code.
