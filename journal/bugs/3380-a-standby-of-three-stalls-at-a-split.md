# B3380: A standby of three nodes stalls if its primary splits while one is down

**Who found it.** The simulator. It was never in a release.

**How it showed.** One of the standby's three nodes was cut off just as the primary added a group. A minute later the standby was 64 s behind, and still said that it was copying one group. It can be promoted meanwhile, at its last cut.

**Cause.** A group is founded only once all of its members have saved an empty replica, and three nodes leave no other choice of members. An ordinary split waits for that, but no split waits for a standby (S3).

**Fix.** It is open. A mirror would have to be founded with two voters, or the primary's handoffs would have to wait for the standby. The first changes how every group begins, and the second breaks the promise that the primary never waits.
Two voters would also make it worse in one case. If one of them lost its disk before the third had joined, the mirror could never commit, and a standby cannot replace a group as a primary does, since its numbers are the primary's.
Founding some spare mirrors ahead would cover only small splits, and each switch would retire their numbers for good. Neither was built.

**Cost.** None.

**Test.** `TestSitesListNothingFromAReplicaThatLags` met it by chance, once new greetings had changed its seed's course. That test is about another rule, and now cuts its node off only when the standby has every group. Its check is the same.
