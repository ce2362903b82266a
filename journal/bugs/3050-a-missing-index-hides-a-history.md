# B3050: one missing empty object hid a whole history

**Who found it.** A model that tested the archive, restores and salvage on real processes.

**How it showed.** With one name gone from `index/`, the archive verified, and `--at latest` restored an earlier history.

**Cause.** Readers found histories and folders only through the index.

**Fix.** They list the folders themselves, with a delimiter, and do not read the index at all. Checking the index against those listings would have cost the same, and turned a harmless loss into a refusal.

**Test.** `replay.TestAMissingIndexHidesNothing`.

**Cost.** One request for every 1,000 folders of a history, which is about one for each day that is kept. The index was as long, and was listed several times.
