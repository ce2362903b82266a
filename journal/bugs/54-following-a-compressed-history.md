# B54: a compressed history that grew slowly could not be followed

Found by an independent review of `8d8a9ea`.

**How it showed.** After 5 s of watermarks, a `.zst` file was still empty, so `--follow` took it for empty or cut off.

**Cause.** A watermark sent lines on as far as the compressor, which kept them until it had a full block.

**Fix.** Each watermark flushes the compressor, for `history.Create` and for `bench --history`. The last does not: a follower stops there, so it must come with the end of the file.

**Tests.** `check.TestAWatermarkReachesACompressedFile` and `check.TestACompressedFileIsFollowedAsItGrows`.

**Cost.** A slow history compresses a little less well.

**Review.** An independent review followed the compressed history of a real `bench` from its run to its close. It was valid.
