# B922: Journeys overload a connection that many callers share

Torture with journeys through the proxy failed on this three times, and it was then listed as a limit of the design. With seed 1799436031 and delays between the nodes, 45,893 of 108,972 requests were answered. Without the proxy, all were.

**Causes.** If two requests of a connection shared a slot and one of them spanned slots, the later waited for every earlier reply, and the connection took nothing more meanwhile.
Apart from that, a connection's journeys on one slot run one after another, and its replies come in order. So the hottest train's queue delays every reply, and a client that bounds its calls in flight then sends less.

**Fix, of the first cause.** A plain address now takes such a request, and keeps a queue for each of the connection's slots (`precedence.go` in package `front`). Only calls that share a slot wait for one another.
A call's time still counts from the last success before it, so a long pipeline of journeys works as it did. A request across more than eight slots, or at a cluster address, still stops its connection.

Each figure is one run of that torture, on four cores of a very busy machine. It needs 80%.

| Build | Answered |
|---|---|
| before | 29% |
| with the queues | 43%, 59% |
| with the queues, and refusing a call that has waited in one for 1 s | 53%, 58% |

Refusing gained nothing clear, and would fail long pipelines, so it was dropped. Counters in the proxy showed that it no longer stopped reading, and failed under 1% of what reached it.

**What is left.** The second cause. A cure would join one connection's waiting requests on several slots into one batch. That has not been tried.
Such a batch would have to let blocked clients go between its requests, and it would always borrow, where a lender now refuses a failed condition without a loan.

**Tests.** `front.TestARequestAcrossSlotsThatWaitsHoldsUpOnlyItsOwnSlots` and the two beside it. `open.TestJourneysShareAConnection` is the run that failed, and is still marked as expected to fail.

**Cost.** While a connection has a request across slots unanswered, each of its calls takes about 100 bytes more for each slot.
