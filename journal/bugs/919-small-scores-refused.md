# B919: a ZADD with ordinary small scores passes the limit on work

**Class.** This breaks another promise, and it takes no fault. The fix of B780 caused it.

**Who found it.** A model that tested the fixes of scripts and of the proxy.

**How it showed.** A `ZADD` of 8,000 members with scores such as `0.00010000142857142858` was refused. Release 1.0 takes it, and so does this build if the scores are a thousand times larger.

**The promise.** Commands behave as in Valkey within the limit on work, and this one was within it.

**Cause.** `parsingSteps` in `internal/core/command/numbers.go` counts leading zeros as digits, so it charges such a score as a slow numeral.

**A possible fix.** Count only significant digits, and add the leading zeros to the exponent.

## Fix

Up to 22 leading zeros no longer count as digits. `commands.TestLeadingZerosAreNoWork` shows it. It has no cost. No tester has tried this fix yet.
