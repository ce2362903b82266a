# B3223: fields that expire passed for a writer

**How it showed.** A model that tested moving in had hashes whose holds ran out over two minutes, and no writer. The import said that the source was still being written to, for as long as holds kept ending.

**Cause.** The source names a hash at each field's expiry, and a key that was named twice counted as written. The import also copied the hash again each time, under a watch that the target's own expiries broke.

**Fix.** A hash is allowed one name for each of its fields that expires about then. A hash with such fields is compared before it is copied, and is left alone if the two sides agree.

**Cost.** Such a hash is read once more when it has really changed. A writer whose changes cancel out can hide behind the fields of that same hash while they expire.

**Tests.** `importer.TestAKeyHasAWriterOnceItIsNamedMoreOftenThanItsExpiriesExplain` and `importer.TestAHashWhoseFieldHasOnlyExpiredIsNotWrittenAgain`.
