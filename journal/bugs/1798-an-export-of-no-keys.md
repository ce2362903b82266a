# B1798. An export by a user with limits left keys out, and did not say so

**Found by:** a model that [tested the new features](../trying-limits-and-moves.md) before their release.

**How it showed.** With the login of a `backup` user, which is the one that an operator would try first, an export of 90,000 keys found none and exited with 0. With a limited user it found only that user's keys.

**Cause.** `SCAN` now leaves out what its user may not read. The export and the limits were written at the same time, and neither allowed for the other.

**Fix.** The export asks the cluster for its login's rights. It refuses a login that has no key, and names the patterns of one that has some.

**Test:** `imports.TestAnExportSaysIfItsLoginCannotReadEveryKey`.

**Cost.** An export sends one more request.
