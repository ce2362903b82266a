# B828: on slow disks, journeys kept a split from ever ending

**Who found it.** A model that tested power cuts, clocks and far links, on real processes of 0d1a02ad.

**How it showed.** With syncs of 400 ms, forty journeys a second ended on one train, and a split was to move that train's slot. After 60 s no slot had moved. `FLUSHALL` failed in the same way.

**Cause.** The gate that keeps new loans out lapsed after 1 s, and belonged to one request. A loan lasts for several commits, so new ones were granted before the last was back. After a Pause had failed, the mover also began its copy again.

**Fix.** The gate belongs to the slots, and stays closed for 2.2 s after each time that a request finds them with loans, which is until its resend has come. The mover tries its Pause three times.
A loan whose home is down would keep such a gate closed for good, so none is closed or renewed while the slots have a loan that is over 4 s old.

**Tests.** `group.TestNoLoanIsMadeWhileAPauseWaitsForASlowOne`, `group.TestAPauseThatWaitsForAStuckLoanKeepsOthersOutOnlyForAWhile`.

**Cost.** If a loan sticks just as its slot is to move or be flushed, other requests cannot borrow from that range for up to about 6 s. Before, they waited for 1 s in every 2 for as long as the loan lasted.
