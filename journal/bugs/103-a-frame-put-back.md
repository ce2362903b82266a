# B103: a log file that was put back stopped a single node

**How it showed.** Found by an independent tester of the network code. A single node was killed, its newest log file was taken away, it started and served, and the file was put back.
It then exited at every start: "synced data is missing before offset 0". Nothing was lost, but the advice was wrong, as only taking the file away again would have helped. A node of a larger cluster doubted all of its groups.

**Cause.** The file held one frame, which had been synced but neither noted by the witness nor acknowledged. So the witness rightly vouched for the log without it, and the log went on in the next file.
With the file back, two frames followed the same one, and that was taken for a gap.

**Fix** ([open.go](../../internal/disk/wal/open.go)). The reader is told of a frame only once the next has been seen. It is left out if the next file's first frame follows the same frame, and was written after a start that the witness vouched for.
After any other start both are replayed and doubted, as before. So they are if the log has since gone back to the older file, where the frame may be the later one. No format changes, so a directory that was stuck now starts.

**Tests.** `disk.TestAFrameThatWasNeverAcknowledgedMayBePutBack` and `TestAFrameThatIsPutBackSupersedesNoLaterOne`.

**Cost.** A start copies the last frame of each file. If a node of a larger cluster has meanwhile hollowed out the later frame, it still doubts its groups and catches up.
