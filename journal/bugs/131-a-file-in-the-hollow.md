# B131: a log file that is put back into a hollow keeps a lost group stopped

**How it showed.** Found by an independent AI model that tested [B129](129-a-spare-file-that-is-gone.md)'s fix. Three nodes waited for a missing log file. A later one was moved away while they ran, and then both were put back.
The group stayed stopped. Nothing was lost: with the later file taken away again, all its keys were served.

**Cause.** The file splits [the hollow](73-a-lost-group-fills-disks.md) in two. A bridge spans only the first gap, so the second has the node doubt the group that was just mended.
Before B129's fix the node stopped writing when it missed that file, so the hollow did not grow past it. That was worse, as it needed only one file to be deleted.

**Fix.** A bridge also spans a gap after a frame that has the same anchor, or directly follows it (W5). The two frames may be of different processes, so every group that either of them names is doubted.
[The last such mend](103-a-frame-put-back.md) could drop a write, so the rule is in `spec/witness.murphi` too.

**Tests.** `disk.TestAFileMayBePutBackIntoAHollow` and `TestAnyFileOfAHollowMayComeBack`.

**Cost.** None.
