# B807: an import showed a list with holes

**How it showed.** Found by a model that tested the importer. A worker popped a queue at the source. The copy lacked 116 items from its middle, and an interruption left it so.

**Cause.** A key was read in pages, and renamed into place with no check. Only the second pass withdrew a mix.

**Fix.** A key that took several pages is read again, and appears only if both digests agree. So `withdraw` has gone, which could also leave no key where `--replace` had overwritten one.

**Test.** `imports.TestTheFirstPassShowsNoListWithHoles`.

**Cost.** The source reads each large key and each stream three times, and not twice.
