# B24: any user could pin gigabytes for good

Found by an independent review of `8d8a9ea`.

**How it showed.** A hundred commands of 8 MiB, each with one argument fewer than the last, took an empty node past its bound, and it then answered `OOM`. So did one large write to each group.

**Cause.** Buffers that are reused were cut to nothing and not cleared, so what lay past their length kept whole inputs alive. And every group kept its own, as large as its last use.

**Fix.** We went through every buffer that is reused. A node's own is cleared after use, and dropped if a burst has swollen it. A group keeps none beyond a tick, as there may be 4,096 groups.

| Buffer | What it kept | Now |
|---|---|---|
| `front`: arguments, keys and values | an input of up to 8 MiB for each place | cleared after each command |
| a leader's runner, draft and open entry | its last op, and up to 8 MiB of effects | dropped at each tick |
| the overlay's changes | its largest burst, unless it was ever empty | fitted at each tick |
| a group's queues | the last request, with its reply | cleared |
| a replica's record, and last message each way | 512 KiB, and the entries that those point to | dropped at each tick |
| the log's chunk, and entries that were overwritten | its last large entry | let go with the entry |
| the applied log, for followers that lag | 1 MiB in each group | 64 MiB in all, by default |
| a table's scratch page and list of pages | 32 KiB, and its greatest length | dropped when out of proportion |
| the engine's batch, frames and last message | the largest of each, and old frames | dropped at a tick, if over 512 KiB |
| a peer's input and output | up to 13 MiB for each stream | dropped every 10 s |
| the frame for the disk, twice | the last one, until the next write | dropped once synced, if over 512 KiB |

One remains: a group's shelf of large values keeps 12 bytes for each that it once held at one time, which is about 1% of its greatest size.

**Tests.** `group.TestAnIdleGroupKeepsNothingOfItsLastWrite`, `kv.TestAnOverlayThatIsNeverEmptyGivesItBackToo`, `engine.TestManyGroupsKeepNoMoreLogThanAFew`; on real processes, `scratch_test.go`
and `TestAWriteSucceedsOnceEachKindOfLoadHasGone`.

**Cost.** A busy group allocates its buffers anew fifty times a second. On a node with over 64 replicas, a follower that lags needs a snapshot sooner. No format or protocol changed.

**Review.** An independent review asked whether the smaller log brings back B34. In the simulator, with 16 KiB for a group (as with 4,096 of them), writes of up to 10 MB a second
and transfers of up to 4 s, a follower caught up after at most three snapshots, and needed none afterwards.
