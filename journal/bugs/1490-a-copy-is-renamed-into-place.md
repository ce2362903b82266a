# B1490. A copy that had first waited at another path then served

**Found by:** a model that tested the fix of [B160](160-a-directory-from-the-image.md).

**How it showed.** Copies on like machines were started with another `--dir` or `--witness-dir`, and waited. Once that was corrected, they served with no vouch, and sold a seat again.

**Cause.** They now had their originals' place. Only the latest stay was asked whether the files were new, and the witness of the copy's own run passed for its original's.

**Fix.** New files that come to an earlier home from another are doubted, if any stay since then began without a witness.
The first version doubted them all, which broke the documented way to move directories back. No tester has tried either version.

**Test:** `disk.TestACopyThatIsRenamedIntoItsOriginalsPlaceDoesNotCount`, and `TestFilesThatStayUnderOneWitnessMayBeMovedBack`.

**Cost.** Directories that were moved to another file system, started there, and moved back across a reboot now need `vouch --force`, unless their peers can catch them up.
