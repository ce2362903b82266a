# B3086: a listed library could not be called

**How it showed.** A model that tested functions in release 1.2 saw a library in `FUNCTION LIST` while it was being loaded, and then got "Function not found".

**Cause.** The list found the group with the oldest catalog, and asked it for that catalog in a second round, by when it could have a newer one.

**Fix.** The fix of [B2040](2040-old-functions-ran-after-new.md) had already mended it: the list asks one group, and waits as a call does.

**Test.** `scripts.TestNoCallRunsOldCodeOnceAnyHasSeenTheNew`, in which the list is one of the ways to see a version.
