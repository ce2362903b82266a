# B1203: a read of thousands of streams left the same ones out at every try

**How it showed.** A model that tested the fix of [B1112](1112-a-backlog-passed-the-limit-on-work.md) sent `XREAD` for the last entries of 6,000 streams. 805 always looked empty. Release 1.0 showed all.

**Cause.** That fix dropped a stream's first entry once a high estimate of the work had been used up.

**Fix.** Only bytes can leave a stream out. Work limits the entries after the first. That alone got 12,000 streams refused, so the work of measuring a read no longer counts towards the limit.

**Test.** `command.TestAReaderWithNoCountIsShownEachOfThousandsOfStreams`.

**Cost.** If one entry of each stream really passes the limit on work, the read gets that error, as in release 1.0.
