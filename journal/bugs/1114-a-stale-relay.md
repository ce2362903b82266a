# B1114: a confirmed transaction's message came after its publisher's later ones

**How it showed.** Found by a model that tested a mixed load. After a partial split of 6 s, a subscriber that had connected again got message 19 after message 119.

**Cause.** A relay was given up and reported as lost, while its bytes were still in a cut connection. It ran when the link healed.

**Fix.** A report of a loss leaves a mark for its slot and its second. A relay whose token is no newer than a mark logs a gap, and publishes nothing.
Forwarders and Go clients also [give relays up much later](1197-a-slow-failover-closed-subscribers.md) now.

**Test.** `group.TestARelayThatWasSentBeforeALossWasReportedPublishesNothing`.

**Cost.** For up to a second after a loss, other relays to that slot close its subscribers too. One that connected again at once was closed up to 20 times.
