# B1730: a pipeline ran twice if its last reply crossed its client's timeout

**Who found it.** The simulator, in its first hundred seeds with forwarders.

**How it showed.** A client with one timeout for a whole pipeline, as go-redis has, sent 161 writes that took just under its second. The last reply was on its way when the client closed and sent them all again. All ran twice.
A client that resends only its unanswered writes, as ioredis does, had a wider gap: its copy was not known if any reply crossed its timeout.

**Cause.** The forwarder took a reply that it had written for one that had been read. So it saw a connection end that was owed nothing, and had never been silent.

**Fix.** In a volley that has taken 0.85 s, a reply is owed until the client's kernel has acknowledged it, and the forwarder looks out for a reset for 0.25 s after the end of the input. The writes of the last replies are marked too.
[The journal](../replies-that-were-not-read.md) has the designs and the trials.

**Cost.** One system call when such a connection ends, and its socket is kept for 0.25 s.

**What is left.** A load balancer that ends TCP connections acknowledges the replies itself. [No server can cure that](../incurable.md#b1730-and-b1788-what-is-left-of-a-resent-pipeline). `sim.TestAReplyThatCrossesATimeoutBehindALoadBalancer` is marked.

**Tests.** `sim.TestAPipelineWhoseLastReplyCrossesItsTimeout`, `sim.TestAPipelineThatIsResentFromAReplyThatCrossedItsTimeout`, `forward.TestAPipelineWhoseLastReplyHadNotArrivedIsNotRunAgain` and `forward.TestAResetBehindTheEndOfTheInputShowsThatAReplyWasNotRead`. The seeded runs no longer allow such a volley a second run.
