# B13: a start could tear a frame that had been acknowledged

Found by an independent review of `8d8a9ea`.

**How it showed.** On a stub file system that tears its first write: power failed again during a start, and a sole node came back
with one of its two replicas, and said nothing.

**Cause.** After a failed sync Linux keeps the page, and marks it clean. So a start could read a last frame that no sync would ever
store, and for that reason it always wrote the last frame again, in place, though that was nearly always acknowledged long ago.

**Fix.** A start writes no frame twice. It reads the log past the page cache, with `O_DIRECT`, or after dropping the file's pages where
that is refused, and then syncs the file with the newest frame. What it replayed is then on the disk. A frame whose sync failed is either there
or reads as torn, and was not acknowledged in either case. The code that kept and rewrote the frame is gone. This also mends B56.

**Tests.** `disk.TestAStartTearsAFrameThatWasAcknowledged`. `TestAFrameThatOnlyThePageCacheHasIsNotReplayed` has the case that the rewriting
was for, and a planted bug shows that it fails with a cached read. `disk.TestWhatIsReliedOnIsSyncedFirst` had required the write; it now requires that the sync follows the read.

**Cost.** A restart reads the log from the disk even where the cache had it. Frames were already written past the cache.
On macOS, where nothing is dropped, this trusts that a failed sync leaves no clean page behind; that was not tried.

**Review.** An independent review went through a death or a failed sync at each step of a frame, with direct and with cached reads, and looked for anything else that is written in place.
It found nothing. The changed test still requires the sync, and the simulator's new case covers what the write was for.
