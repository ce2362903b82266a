# B1150: a flush that was given up deleted later writes

**How it showed.** A model suspected it from the code, and another reproduced it on real processes. A proxy was starved of CPU during a `FLUSHALL`. Its client left after 2 s,
flushed at another address, and wrote 100 keys. The first flush then deleted most of them.

**Cause.** A flush empties one group after another, each with a new deadline, and never looked whether its client was still there. A lone flush also escaped the limit for go-redis's writes.

**Fix.** A flush that has had its client's patience sends no further step or attempt once that client has left, at any address.
It asks the kernel before each step. A first version went by what the loop had read, which can be a second late behind a pipeline, and still lost keys in one run of six. To cut a lone flush short as well caused [B1221](1221-a-flush-could-never-finish.md).
To stop as soon as the input ends would break `echo FLUSHALL | nc`. So, like any write with no reply, a flush may still run during its first 1.7 s, and so may a step that has been sent.

**Test.** `forward.TestAFlushEndsOnceItsClientHasGivenUp` and `TestAFlushEndsBeforeItsClientResendsAnEarlierWrite`.

**Cost.** A flush gets `UNCERTAIN` after 1.7 s if its client has half-closed its connection.
