# B1661: while another group is stopped, writes to a healthy train's feed wait

A model that tested the fix of [B1373](1373-a-slow-return-reorders-a-feed.md) found it, and the first, partial fix caused it.

**How it shows.** One train's group has no majority, and clients keep asking for journeys on it and on two healthy trains. Each sale of another seat on the healthy lender's train then takes 0.41 s in place of 0.007 s, if that has a feed. Of 16 pipelined journeys of go-redis, 11 ran out of time.

**Cause.** A home keeps what it has borrowed from the healthy group while it waits for the stopped one. So that feed always has a loan of under 500 ms, for which its writes wait.

**Why it stayed open.** To wait for no loan while one is stuck would bring the wrong order back for the whole outage. So would undoing the fix, even with no fault. We judged the wrong order to be worse than the wait.

**Fix.** With [embargoes](../embargoes.md), no write waits for the loan of another key.

**Test.** `group.TestAnEmbargoOrALoanHoldsUpNoOtherSale` has replaced the script that found it.
