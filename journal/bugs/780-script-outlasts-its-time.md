# B780: a script could run for ten seconds

**How it showed.** It was found by a model that tested commands and scripts. A loop of `math.max` over 30,000 copies of `'5e-324'` ran for 8 to 12 s, and its node was deposed.

**Cause.** The watchdog counts the time between two readings of its clock as at most 15 ms, so that a pause of the node stops no script. Some calls did far more work than that without a poll: `math.max`, `math.min`, `string.char`, `string.format`, the parsing of scores, and the loops that measure a table for `cjson`, `cmsgpack` and the reply.

**Fix.** Each numeral that a function parses is a poll, a format with many values is done one value at a time, and those loops poll. Commands count slow numerals as work. After one stretch that was too long, the watchdog reads its clock at every poll. The report suggested forgiving only two long stretches, but then a few pauses of a node would fail an innocent script.

**Test.** `script.TestRunawaysAreStopped` has seven more cases. Six of them ran for 0.5 to 4.6 s before.

**Cost.** `string.format` is slower with over 31 values.
