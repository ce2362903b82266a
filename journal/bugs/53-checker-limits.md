# B53: the checker overran `--timeout`, `--memory` and `--max-lag`

Found by an independent review of `8d8a9ea`.

| How it showed | Cause | Fix | Test in `check` |
|---|---|---|---|
| 8,000 equal appends took many times the memory allowed | Each may have made any prefix of the list, and that table was not counted | It counts against the search's memory, and heeds the time | `TestRepeatedAppendsKeepToTheMemoryLimit` |
| Many appends to one key, or a long Jepsen file, outlasted the timeout | Neither the replay nor the Jepsen reader looked at the time | Both do, at each step, in a stream too | `TestTheTimeLimitIsKept` |
| A stream with long keys passed its memory | A key counted as 170 bytes | Its name counts | `TestLongKeysCountTowardsTheMemoryOfAStream` |
| A FIFO with no writer ignored the timeout | To open it is to wait | It is opened in the background | `TestAFIFOWithNoWriterKeepsToTheTimeLimit` |
| 5M nested brackets overflowed the stack | The EDN library calls itself for each | An event of over 100,000 is unusable | `TestABadJepsenHistoryDoesNotPassByItsSpelling` |
| A Jepsen file of any size was read into memory | Nothing counted it | Beyond a fifth of `--memory` it is inconclusive | `TestAJepsenHistoryKeepsToTheMemoryLimit` |

**Cost.** Such histories are inconclusive, where before they were decided beyond the limit. `--memory` is still an estimate that is planned for, and not a measurement.

**Review.** An independent review tried millions of nested tags, discards and brackets in EDN, in JSON and in a field of one's own. Each exits 2, with no crash.
