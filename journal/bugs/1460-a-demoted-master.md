# B1460: an import overwrote its copies when its source was made a replica

**How it showed.** Found by a model that tested the fix of [B1420](1420-a-replica-took-over-an-empty-master.md). The source got `REPLICAOF` during the check, and 4,500 of 5,000 copied sales were replaced by older values.

**Cause.** That fix checked each question only if the source was a replica from the start.

**Fix.** It checks every server in the same way.

**Test.** `imports.TestAMasterThatIsDemotedHarmsNoCopy`.

**Cost.** A master too answers one `INFO replication` for each question.
