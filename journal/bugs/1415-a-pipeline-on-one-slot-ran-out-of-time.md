# B1415: a healthy pipeline on one slot was cut off after 1.7 s

**How it showed.** A model that tested the forwarder pipelined 2,000 scripts for one slot. Most failed, though the first error came 50 ms after a success.

**Cause.** Small commands are all taken at once, and no later success moved the deadlines that they got then.

**Fix.** A batch's time counts from the success of the one before it, unless its client has left. A first version also counted scripts that ended in errors, which `plain.TestAPipelineThatHadToBeSplitGetsNoMoreTime` caught.

**Test.** `forward.TestAPipelineOnOneSlotLastsWhileItsCommandsSucceed`.

**Cost.** A connection that sends faster than its slot is served now waits, where it got errors. What go-redis has queued for one slot still ends after 2.6 s, even if it only reads, since a write may have followed ([B940](940-a-healthy-pipeline-was-cut-short.md)).
