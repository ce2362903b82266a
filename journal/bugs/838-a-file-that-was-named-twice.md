# B838: a file that was named twice made a correct store invalid

**How it showed.** Found by a model that tested the checker, bench and torture. The counterexample was one line against itself.

**Cause.** Nothing compared the files.

**Fix.** The checker refuses two files with the same operations, and two by one recorder that begin with the same one. Comparing paths would miss a compressed copy, and comparing watermarks would refuse a recorder that shares its operations out among files.

**Test.** `check.TestACopyOfAFileIsRefused`.

**Cost.** A hash of each operation while it is read.
