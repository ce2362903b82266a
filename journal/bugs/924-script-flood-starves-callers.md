# B924: A flood of one script times out its other callers

This is the remainder of [B149](140-reading-the-request-path.md), which was listed as a limit of the design. Beside 40 flooding clients, all 7 quick calls of the same script got `UNCERTAIN`. Of another script, all 2,622 succeeded.

**Cause.** A forwarder has 24 connections to each leader for scripts, one script may take half of them, and replies on each come in order. A cure needs replies that can come out of order, or a connection that is kept for callers with nothing else under way.

**Fix, in part.** A script's pipelines count as another script than its lone calls, so a flood of pipelines leaves those some connections. All of 1,457 quick calls then succeeded.

**Test.** `forward.TestAFloodOfScriptsLeavesAnIdleRouteForAnotherClient`, and `open.TestScriptFloodStarvesCallers` on real processes.

**Cost.** One script that is sent in both ways can take three quarters of the connections.

**What is left.** A caller still waits behind a flood that calls in the same way as it does. `forward.TestAFloodOfLoneCallsLeavesAnIdleRouteForTheSameScript` shows that, and is marked as expected to fail.
