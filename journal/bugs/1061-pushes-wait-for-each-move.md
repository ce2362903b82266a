# B1061: a pipeline of pushes failed if workers waited with a BLMOVE across groups

**Who found it.** A model that tried to break the fix of [B729](729-blmove-passed-over.md), which caused it. No release has it.

**How it showed.** Twenty workers waited with `BLMOVE` into another group, and syncs took 5 ms. Of 1,000 `RPUSH`es in pipelines of 200 through the proxy, 752 got `NOTDONE` or `UNCERTAIN`.

**Cause.** The leader had the pipeline sent apart, and each push then waited for the loan of the move that the last had woken. The limit of 500 ms on giving way began anew for each part, while the forwarder's 1.7 s did not.
An exception for long pipelines that remove nothing hardly ever applied, because to create the list counted as a removal.

**Fix.** A forwarder says how long a batch has waited in its queue, and the leader counts that towards the 500 ms. A batch that no longer gives way is not divided either.
The time goes in the argument that `BATCH` already has for a blocked command, which 0d1a02ad parses for any batch and uses only for one that blocks.

**What was not chosen.** To mend the exception would have left `RPUSH` with `LTRIM`, and short pipelines on slow disks. It is gone, so one rule decides.

**Tests.** `group.TestAPipelineGivesWayOnlyForAWhileInAll` and `forward.TestThePartsOfADividedPipelineSayHowLongTheyHaveWaited` failed before the fix. The finder's script passes, also with pipelines of 5,000 and with syncs of 40 ms.

**Cost.** The pipeline of 200 takes 0.6 s, where 0d1a02ad took 0.03 s and passed the workers over. A request that has waited 500 ms at its forwarder for any reason can pass a woken move. A forwarder reads its clock once more for each batch and each turn.
