# B1004: scripts at different homes got the same TIME

**Who found it.** A model that tested the fix of B774, on real processes with clocks 20 ms apart.

**How it showed.** A rate limiter that names requests by `TIME` admitted 1,044 against a limit of 1,000, if its key was borrowed.

**Cause.** Each leader counts its own microseconds from 0 in each millisecond, so two homes often gave the same ones.

**Fix.** From format level 11, a lender's answer and a script's Return carry the sender's `TIME`, and the receiver goes on from the later one. So scripts that write one key get ever later times.

A new leader goes on from the latest time that another voter can have given by its own clock. Frames carry those clocks already, so nothing more is logged. Since [B964](964-time-jumps-at-the-slack.md), a clock is followed if it is up to a second ahead.

That left a new leader ignorant of a time that the last one took from another group, or gave while it was out of touch. So a request that asks for `TIME` and writes now logs that time,
as an attribute of each slot that it changes ([told.go](../../internal/core/command/told.go)). A lender does the same at the Return. The next to ask goes on from the times of its keys' slots.
A time for the whole group would have needed a new form of snapshot, and would not have moved with a slot. An attribute does both already.

**Tests.** `group.TestScriptsThatWriteOneKeyGetDifferentTimesAtAnyHome`, `TestANewLeadersTimeIsLaterThanTheLastOnes`, `TestANewLeaderDoesNotRepeatATimeThatCameFromAnotherGroup` and `TestNoChangeOfLeadersRepeatsATimeForOneKey`.

**Cost.** About ten more bytes in those letters, and 14 in the log for each slot that such a request changes. The attribute is new at format level 11. A script's `TIME` may be up to a second ahead of its leader's clock, if another's is.
A time that is further ahead is not followed, or one wrong clock would spoil `TIME` for good.
