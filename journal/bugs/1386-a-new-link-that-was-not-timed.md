# B1386: after a power cut on far links, a new leader stalled and resigned

A model found this while tracing slow seeds of the simulator. At round trips of 400 ms that vary by half, about one power cut in 75 took 6 to 7.5 s. A leader was elected in time, committed nothing for 2 s, and gave way.

**Cause.** A longer route counts only at its second trip, since the first may have begun on [the old one](39-queues-feed-themselves.md#the-waves-traced). That rule also held for a new link, which has no old route.
Until then its window stayed at 2 KiB. If the election filled that, no later trip counted as being alone. So all of the leader's links were drained just when it had its first entries to send.

**Fix** (`link/timing.go`). A link that has no baseline takes its first trip that met no queue.

**Test.** `link.TestANewLinkIsTimedByItsFirstTrip`.

**Cost.** A peer that stalls during that trip makes the link seem far until the next one.
