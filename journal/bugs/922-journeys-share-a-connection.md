# B922: Journeys overload a connection that many callers share

Torture with journeys through the proxy failed on this three times, and it was then listed as a limit of the design. With seed 1799436031 and delays between the nodes, 45,893 of 108,972 requests were answered. Without the proxy, all were.

**Causes.** If two requests of a connection shared a slot and one of them spanned slots, the later waited for every earlier reply, and the connection took nothing more meanwhile.
Apart from that, a connection's journeys on one slot run one after another, and its replies come in order. So the hottest train's queue delays every reply, and a client that bounds its calls in flight then sends less.

**An attempt at the first cause, which was undone.** In `38ef6381` a plain address took such a request, and kept a queue for each of the connection's slots. Only calls that shared a slot waited for one another.
That caused [B1220](1220-a-call-left-twice.md) and [B1223](1223-a-freed-call-was-overtaken.md), which are worse than this bug, and did not cure it.

Each figure is one run of that torture, on four cores of a very busy machine. It needs 80%.

| Build | Answered |
|---|---|
| before | 29% |
| with the queues | 43%, 59% |
| with the queues, and refusing a call that has waited in one for 1 s | 53%, 58% |

Refusing gained nothing clear, and would fail long pipelines, so it was dropped. Counters in the proxy showed that it no longer stopped reading, and failed under 1% of what reached it.

**How much a cure could gain.** Two builds that give up the order show the limits, each in one run beside an unchanged build that answered 45%.
With no wait at the connection at all, 54% were answered, so no better queues can be enough. With journeys also sent side by side, 97% were.
To order them by key and not by slot would come near that, but release 1.0 promises that such a request keeps its place among all commands on its slots.

**What is left.** Both causes. A cure for the second would join one connection's waiting requests on several slots into one batch. That has not been tried.
Such a batch would have to let blocked clients go between its requests, and it would always borrow, where a lender now refuses a failed condition without a loan.

**Test.** `open.TestJourneysShareAConnection` is the run that failed, and is marked as expected to fail.
