# B64: a change of leader forgets that tokens are being refused

**Open.** Only signals are wrong, and no answer is.

**How it showed.** Most nodes' wall clocks were wrong, the clients' were right, and the power failed. One group took no token for 10 s. `tappet status` exited 0 for the first 4 s after the start,
and `/readyz` went red, green for 2 s, and red again, just as groups were handed to their preferred leaders. The promise is that refusals are known after 2 s, and said until a token runs or none has come for 10 s.

**Cause.** Clocks that are wrong together show only in the tokens that they refuse. That run of refusals (`refusals` in `internal/core/group/clocks.go`) is kept in the leader's memory, for one reign.
A new leader starts with none, and says that all is well until it has itself refused tokens for 2 s. The metric of refused tokens goes on rising meanwhile.

**Fix.** None was tried. The run would have to outlast a reign: followers would learn it from the leader or the log, and a successor would begin with it.

**Test.** `sim.TestANewLeaderStillSaysThatTokensAreRefused`, marked as expected to fail.
