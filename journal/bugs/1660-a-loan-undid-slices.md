# B1660: a request in slices was thrown away because its feed had a loan

**How it showed.** A model that tested the fix of [B1373](1373-a-slow-return-reorders-a-feed.md) sold journeys on a train with a feed, while a script removed 15,000 members from another key of that feed. With no fault, the script got `TRYAGAIN` in 11 runs of 16.

**Cause.** A write that finds an earlier loan of its feed is undone, and waits for it. No Return is served between slices, so a loan that was open at their start still was at their end.

**Fix.** A request in slices follows no loan. We first only corrected its time of arrival, and the test still failed.

**Test.** `group.TestSlicesAreNotUndoneForALoanInTheirFeed` fails without the fix.

**Cost.** Such a request's entries can come before a borrowed key's, as in release 1.0. That is part of what is left of B1373.
