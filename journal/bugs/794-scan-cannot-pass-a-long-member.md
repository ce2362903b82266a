# B794: a scan with a pattern could not get past a long member

**How it showed.** It was found by a model that tested commands and scripts. `ZSCAN` with a pattern of 60 bytes always passed the limit on work at a member of 600 KB.

**Cause.** The scan charged the worst case of the match in advance, which is the product of the two lengths.

**Fix.** `glob.Compare` returns the comparisons that it made, and scans charge those. That alone would leave `*aaa…b` stuck at a long run of `a`. So when backtracking has cost as much as a linear match would, the match starts again with a set of places in the pattern, and reads the name once.

**Test.** `script.TestAScanGetsPastALongMember` and `glob.TestBothWaysOfMatchingAgree`.

**Cost.** None.
