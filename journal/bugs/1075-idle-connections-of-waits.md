# B1075: the idle connections of waits used up the proxy's files

**How it showed.** A model that tested the proxy saw it run out of open files with fewer blocked clients than it admits.

**Cause.** Each wait has a connection to its leader, which is kept for a moment afterwards. The limit counts one file for each wait. But workers that went from one leader's queue to the next held one for every leader.

**Fix.** If a user has over 64 idle connections at all nodes together, one is closed for each new one.

**Test.** `dispatch.TestANewConnectionForAWaitReplacesAnIdleOneElsewhere`.
On real processes, 230 workers that went round five leaders took all of a proxy's 1,024 files, and now take 552.

**Cost.** Many workers that go from leader to leader connect more often.
