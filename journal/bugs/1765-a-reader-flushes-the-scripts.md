# B1765. A read-only user could flush every user's scripts

**Found by:** a model that reviewed release 1.1.0.

**How it showed.** After a read-only user's `SCRIPT FLUSH`, the `EVALSHA` of every other user at that address got `NOSCRIPT`.

**Cause.** The role that a command needs follows from its row's flags. `SCRIPT` has one row for all its subcommands, and that row writes no data.

**Fix.** The policy that checks a command's arguments refuses it, also in a transaction and in a `BATCH`. It does so too for a user who is limited to some keys, since the scripts are shared.

**Test:** `front.TestAReaderCannotFlushScripts`.

**Cost.** A read-only program that sends `SCRIPT FLUSH` now gets `NOPERM`.
