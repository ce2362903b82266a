# B964: time jumped on a leader whose clock was about 250 ms off

**Who found it.** A model that tested the core suspected it from the code. It was shown in unit tests, and not on real processes.

**Cause.** A leader went by its own clock within 250 ms of the middle one, and otherwise by that. The middle is known only roughly, so near the edge the time jumped to and fro by 250 ms.
`TIME` waited for a clock that had gone back by at most as much, and so could go back too.

**Fix.** Between 250 and 500 ms, the leader's clock is drawn evenly to the middle one, so there is no edge. `TIME` waits for a clock that has gone back by up to a second, since two believed clocks can be 500 ms apart.

**Tests.** `group.TestTheAgreedTimeDoesNotJumpAsALeadersClockDrifts` and `TestTimeDoesNotGoBackWhenALeadersClockIsOutvoted`.

**Cost.** A clock that is 300 ms off now leaves an error of 200 ms, where it left none. If all clocks are set back by under a second, scripts' `TIME` nearly stands still for that long.
