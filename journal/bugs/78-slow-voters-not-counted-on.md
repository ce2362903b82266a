# B78: on evenly slow disks, leaders did not count on sound voters

Found by an AI model, following a lead.

**How it showed.** With syncs of 300 ms and a steady load, five nodes were never all ready at once in 40 s, though every group served. A rolling restart would have waited on that.
In the simulator, with 60 groups, all leaders counted on all voters 65% of the time at syncs of about 200 ms, and 8% at 300. At 400, some group was called stopped three quarters of the time.

**Cause.** A voter had 500 ms to acknowledge an entry, whatever the disks. An entry may wait for one sync to end before its own begins. [B37](37-slow-disks-and-links.md) had stretched the elections' waits, and not this one.

**Fix.** Voters get as much longer as elections do, by the majority's disks and the middle link, up to 1.3 s in all. A minority that is slow earns nothing.
The leader notes the end of its log ten times a second, not twice, so a voter is still seen to be late within 1.4 s.

**Test.** `sim.TestVotersThatAreEvenlySlowAreCountedOn`, which also requires that a voter which falls behind there, and a group that stops, are noticed within 2 s.
The audit's case of B67, made to wait for readiness as it first did, fails without the fix and holds with it. Its cases of P54, on slow disks, hold.

**Cost.** Where most disks or links are slow, a group whose voters are heard but store nothing may be called able to commit for up to 1.4 s, not 1 s.
On quick ones, a voter that is late by a little is now named more often, for as long as it is late.

**Review.** An independent review ran 150 groups with syncs of up to 500 ms and trips of up to 300. One that stopped was green for 1.1 s at most, and in 46 that lost all their spare nodes, no gap between writes was over 3.4 s.
But the probation had grown with the time allowed, so a voter that had caught up could be named for 2.3 s, where a leader may be wrong for 2. It now ends within 1.9 s: `sim.TestAVoterThatCatchesUpOnSlowDisksIsSoonCountedOn`.
A second review read that bound, and found that it still covers the time allowed and the wait for the next look.
