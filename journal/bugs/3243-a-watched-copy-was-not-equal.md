# B3243. The copy of a watched transaction did not equal its original

**Found by:** a model that recorded resent writes under faults.

**How it showed.** A transaction ran after a `WATCH`, its reply was lost, and the client resent it with or without the `WATCH`. In three cases of four it ran twice.

**Cause.** The hash of a write included the tickets of its watches, which differ in each attempt.

**Fix.** It leaves them out, as the fingerprint in a retry record always has. Both now take their bytes from `Batch.Unwatched`.
A transaction also went to the slot of its first watched key, so a copy with no `WATCH` could go to another leader. At a plain address it now goes to the slot of its first command. The proxy did so too, until [B3664](3664-a-watched-transaction-changed-its-home.md).

**Cost.** Equal watched transactions at several nodes now take the second trip that other equal writes do.

**Test.** `forward.TestTheCopyOfAWatchedTransactionIsRefused`.
