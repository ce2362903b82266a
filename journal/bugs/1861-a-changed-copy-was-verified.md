# B1861. A follower called a copy verified that somebody had changed in the target

**Found by:** a model that [tested the new features](../trying-limits-and-moves.md) before their release.

**How it showed.** While an import followed its source, a client overwrote or deleted one copy in the target. The import exited with 0, and counted that key as equal.

**Cause.** A copy was read again only if the source named its key. [B1796](1796-an-emptied-target-was-verified.md)'s samples show only the loss of nearly all keys.

**Fix.** The import compares the nodes' counts of writes with its own, and compares all keys again if they differ. [The journal](../following.md#changes-in-the-target) has the options.
A node did not count a command whose client had gone before the reply, and now does.

**Test:** `imports.TestAFollowerNoticesAChangeToOneCopy`, and `TestAFollowerComparesAllKeysAgainOnlyForOthersWrites` for the cost. `front.TestAWriteIsCountedEvenIfItsClientHasGone` is for the counts.

**Cost.** If others write to the target, the stop includes a comparison of all keys, unless `--shared-target` is given. A change after the operator's word can still be missed, if it comes behind that comparison.
