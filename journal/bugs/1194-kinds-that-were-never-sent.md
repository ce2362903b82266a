# B1194: bench and torture passed without the requests that were asked for

**How it showed.** A model that reread the fix of B835 found it. A run so slow that it sent no write passed, and so did one whose scripts were all refused.

**Cause.** The report was compared with what had been sent, and not with the plan.

**Fix.** Writes, reads, reads of coaches, the hot seat, journeys and scripts must each succeed once if the plan has them.

**Test.** `load.TestARunHasAProblemUnlessAllThatItAsksForHasWorked`.

**Cost.** Flags that contradict each other, such as `--reads 1 --scripts 0.5`, now fail the run.
