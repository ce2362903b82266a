# B3700: the start of a full node held too much log

**Who found it.** The model that [gave frozen states a budget](../spilling.md), as it restarted one of three nodes that had the default limit of 1.2.0.

**How it showed.** A node in a container of 6,144 MiB was 95% full, and was killed under 45,000 overwrites a second. As it started again it held 6,116 MiB, where its bound is 5,529. A real container would have killed it, or nearly, at each start.

**Cause.** A start holds the whole log beside the states. A round of checkpoints was allowed all of the node's spare memory. But the log also grows while the last checkpoint is written, and it takes about half as much again in memory: 2.3 GB of files took 3.4.
A checkpoint went at four times the log's rate, so one of a single huge group let the log grow by a quarter of the data.

We first blamed the snapshot that the node was sent next. A trace of its memory showed that the peak came before that.

**Fix.** A round takes at most half of the spare memory, and a checkpoint is paced to end within half a round. The same run then peaked at 4,690 MiB.

**Cost.** A node that is nearly full takes checkpoints up to twice as often, and writes a huge group faster.

**What is left.** If the disk or the CPU cannot keep that pace, the log still grows for longer. That is part of [B30](30-a-full-follower.md). The cure is a start that applies the log as it reads it.

**Test.** `engine.TestAStartOfAFullNodeHasRoomForItsLog`. `TestANodeKeepsOnlyAsMuchLogAsItsMemoryHasRoomFor` now expects a round of 1.5 GiB at the limit, and not 2.
