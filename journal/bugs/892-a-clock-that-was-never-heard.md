# B892: A node that starts while another is down can go by one wrong clock

The model that mended [B819](819-one-clock-dates-streams.md) found this remainder by reading. It has been shown in a test of the group, and not on real processes.

A node remembers its peers' clocks only while it runs. If it starts while one node of three is down, it knows two clocks. If those differ, it takes the earlier, which is the wrong one if the wrong clock is behind.
`TIME`, `EXAT` and the idle times of streams then go by that clock until the third node is heard. With five nodes, it takes two that were never heard and two wrong clocks.

## State

It is open. `group.TestANodeThatNeverHeardAVoterIsNotMisledByOneSlowClock` shows it, and is marked as expected to fail.
Two cures have yet to be tried. Peers could pass on the clocks that they remember, which needs a new field between nodes. Where nobody remembers, as after a power cut, commands that need the time could be refused until the clocks agree.
