# B1562. A recovery took a replica that differs, once that had restarted

**Found by:** a model that read the fix of [B1322](1322-a-state-that-differs-comes-back.md).

**How it showed.** On five real nodes, a bit flipped in one node's memory. Scrubbing named it, and a checkpoint saved the state. Three others were lost, and it restarted.
`recover` founded the group on it, beside a sound survivor, and `GET` gave the wrong value.

**Cause.** The plan asked only the source for its verdict, which a restart erases.

**Fix.** Each survivor also reports the members that it knows to differ, and the plan believes any of them. [B1564](1564-a-difference-is-forgotten.md) is what remains.

**Test:** `rescue.TestAnotherSurvivorRemembersThatTheSourceDiffers`. The run on real nodes is now refused, and gives the right value once the named node is stopped.

**Cost.** A survivor's report has one more optional field. A source that its restart has healed is refused too, if no round has cleared it, and to stop it loses any writes that only its log had.
