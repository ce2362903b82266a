# B103: a log file that was put back stopped a single node

**How it showed.** Found by an independent AI model that tested the network code. A single node was killed, its newest log file was taken away, it started and served, and the file was put back.
It then exited at every start: "synced data is missing before offset 0". Nothing was lost, but the advice was wrong, as only taking the file away again would have helped. A node of a larger cluster doubted all of its groups.

**Cause.** The file held one frame, which had been synced but neither noted by the witness nor acknowledged. So the witness rightly vouched for the log without it, and the log went on in the next file.
With the file back, two frames followed the same one, and that was taken for a gap.

**Fix.** The start that goes on without the file says so, where the first attempt had later starts guess it. It begins a new file with an empty frame, and then lists the missing one in `identity`.
A listed file that is back with a single frame is read as empty. That is safe because the model of the witness already lets a start miss any frame.
A file with more frames is read as before, since the directory has then run beside another witness.

**Tests.** `disk.TestAFrameThatWasNeverAcknowledgedMayBePutBack`, and `TestAFileWithSeveralFramesIsNeverPassedOver` for the limit.

**Cost.** Such a start has a few more syncs, and needs room for them. If it dies between the frame and the list, a file that is put back still stops it.

**Tried and undone** (`f3420b1`). Replay left a frame out if the next file's first frame followed the same one, and had been written after a start that the witness vouched for.
An independent AI model that tested that fix made it drop an *acknowledged* frame instead, at the second start after the log had gone back to the older file. Three real nodes lost a confirmed write that way, 4 times in 4,
though only with a hidden file, a raised `--log-bytes`, a lost disk and `vouch --force`. Its mend still left a case, by reading: nothing in two such frames says which is the later.
A refusal to start is better than that. `TestAFrameThatIsPutBackSupersedesNoLaterOne` now starts twice, and guards against it.
