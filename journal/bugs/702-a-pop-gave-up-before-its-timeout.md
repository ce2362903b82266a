# B702: a blocking pop gave up before its own timeout

**How it showed.** Two models that ran Sidekiq through the proxy lost a job for each busy thread in a stall of 2.2 s.

**Cause.** Until a leader had told it to wait, a blocking command had only 1.7 s. It was answered `UNCERTAIN`, and committed when the stall ended.

**Fix.** Its deadline includes its timeout from the start, and in a numbered database it has 25 s more (see [the decision](../forwarder-patience.md)). Since its first attempt can now last, that ends too when its client leaves.

**Test.** `forward.TestEachClientIsGivenAsLongAsSuitsIt`.

**Cost.** In an outage, `BLPOP q 0` waits and gets no error.
