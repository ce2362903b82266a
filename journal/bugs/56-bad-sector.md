# B56: one bad sector cost a node every group

Found by an independent review of `8d8a9ea`.

**How it showed.** On ext4 over a device with one unreadable sector, in a frame that held one group, a start lost all 13.

**Cause.** The log was read through the page cache, which fails a whole folio, of up to 2 MiB. Two frames in a row cost every group.

**Fix.** The log is read directly, as [B13](13-start-tears-a-frame.md) needs too, so the second try, block by block, fails for one block.

**Tests.** `wal.TestAFileThatSkipsTheCacheReadsBlocksDirectly`. The first case needs root and FUSE, and was run by hand three times. Twice the frame was
seen to hold one group, and one was lost. The first run, on a busy machine, lost one frame and six groups; what that frame held was not looked at.

**Cost.** As B13's. A file system that refuses direct reads still loses a folio.

**Review.** An independent review read the way of a file of odd length, of a refused direct read and of a short one, and found nothing. It did not run the case that needs FUSE.
