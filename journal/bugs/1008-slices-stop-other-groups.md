# B1008: long slices kept a node from its other groups

**How it showed.** A model that tested the fixes of commands found it. A script worked for 40 ms after each of 20 removals, and reads of another group on its node waited for 0.9 s.

**Cause.** The fix of [B788](788-stalled-jobs-stay-stuck.md) runs a slice in each tick. A slice can end only after a command, and if it outlasts a tick, the next turn has a tick too. So every turn was spent before any other request could run.

**Fix.** Slices may have three quarters of the loop's time, and sit out ticks once they have had more.

**Test.** `group.TestLongSlicesLeaveSomeTicksToOthers`.

**Cost.** A request with long slices gets about a quarter less done in its second.
