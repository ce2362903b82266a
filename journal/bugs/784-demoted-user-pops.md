# B784: a blocked pop ran after its user was made read-only

**How it showed.** It was found by a model that tested the guards. A worker in `BLPOP jobs 0` took an item 15 s after its role had changed.

**Cause.** `checkLogin` ended a wait only if the user had no role at all.

**Fix.** It also ends the connection, and so the wait, if the new role may not run the blocked command. The client's next try gets `NOPERM`.

**Test.** `front.TestABlockedPopEndsWhenItsUserMayNoLongerWrite`.

**Cost.** None.
