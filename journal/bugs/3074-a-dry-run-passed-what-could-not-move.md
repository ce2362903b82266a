# B3074: a dry run passed what could not move

**How it showed.** A model that tested users and their limits imported with a login that lacked `tappet-import:*`. The dry run said that every key could be copied. The import then stopped at a hash of one field, and named no key.

**Cause.** Every collection is put together under such a name. A dry run never came to that, and the import took `NOPERM` for the end of the run.

**Fix.** For each collection that it would copy, a dry run asks the target about such a name. Both kinds of run list the key with the cause, and go on.
To judge the login's patterns at the start would have refused a source that has only strings.

The first version of this fix missed the small collections that go in bulk. The script that found the bug passed with it, and the new test did not.

**Cost.** A dry run makes one more read for each such collection.

**Test.** `imports.TestACollectionIsListedIfItsLoginMayNotPutItTogether`.
