# B802: an import from a replica that had lost its master said "verified"

**How it showed.** Found by a model that tested the importer. The master had sold 200 seats that the import left held or free.

**Cause.** Nothing looked at whether the source was a replica.

**Fix.** A replica whose link is down is refused at every survey. That is not enough, since a silent link is called up for a minute. So the check begins only once the offset has moved, and fails after 30 s. The result also says that it was a replica that was compared. Asking the master was rejected, as the importer may have no way to it and no login there.

**Test.** `imports.TestAReplicaIsASourceOnlyWhileItHearsFromItsMaster`.

**Cost.** An import from a replica waits for an idle master's next ping, which comes every 10 s.
