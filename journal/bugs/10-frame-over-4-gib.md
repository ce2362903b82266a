# B10: a log frame over 4 GiB was acknowledged, and then vanished

Found by an independent review of `8d8a9ea`.

**How it showed.** A frame of 4 GiB and 1,000 bytes was synced, and the next start read none of it, and reported no damage.
`vouch --force` restates every replica of a node in one frame, so a large node can make one.

**Cause.** The header had 32 bits for the length, and nothing checked it. With a wrapped length the checksum fails, as a torn frame's does.

**Fix.** The length has 48 bits, so no frame that fits in memory is too long. The 16 new ones were the top of the batch's number,
which 10,000 turns a second would reach in 890 years.

We did not split the frame. One frame is one batch, whole or absent, and the witness, the summary of the frame before and
"only the last frame can be torn" all rest on that; one record can be over 4 GiB too. That such a frame took too much memory was [B74](74-restating-a-damaged-replica.md).
The other lengths of 32 bits, on peers' links and in checked streams, are of pieces that their readers bound.

**Test.** `wal.TestAFrameOver4GiBIsKept`, which now also fails if the frame is refused.

**Cost.** None. Every frame under 4 GiB has the same bytes as before, so older directories are read as they were.

**Review.** An independent review read the new header against the old, and went through the other lengths of 32 bits on disk. It found nothing. The changed test is stricter than it was.
