# B3220: An old primary served again after its successor had switched

**Who found it.** A model that tested the standby on real processes. It was never in a release.

**How it showed.** A was lost, and B was promoted. B dropped A, got a new standby C, and switched to it. A then started with every link up, and sold sold seats for as long as it ran.

**Cause.** A site heeded a later era only from a site that led. A knew only B, which answered as a standby, and C had never heard of A.

**Fix.** A later era from any site of the same name now fences, unless it is that of the site's own primary, which has just yielded.
That alone would fail once B is gone too. So a site remembers the last four that it has dropped, hands that list to its standby, and greets them every second until it sees them fenced.
A node whose other site does not answer waits 3 s at its start for such a greeting. The tester suggested ending the wait at a refused connection, but A would then sell for up to a second before C's next greeting.

One case is left, which no site can know of: A starts at addresses that no successor has, and all the sites that it knows are gone. The model has only two sites, so this rule is reasoned and tested, and not checked there.

**Cost.** While the other site is down, a primary's node serves 3 s after its start at the earliest. That was at once if connections were refused, and otherwise 1 s. A dropped site that never comes back is called once a second for good.

**Test.** `TestAnOldPrimaryIsFencedAfterItsSuccessorHasSwitched` in [fence_test.go](../../internal/core/standby/fence_test.go).
