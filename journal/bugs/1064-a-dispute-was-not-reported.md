# B1064: nothing said that the time was disputed

A model that tested the fix of [B892](892-a-clock-that-was-never-heard.md) found this. Every `XADD` was refused, but neither `tappet status` nor the status page mentioned a clock, because the fix told only clients.

A group's condition now has the dispute, and both show it. The group still counts as serving, since it takes all other writes. No metric or alert has it yet.
`group.TestANodeThatNeverHeardAVoterIsNotMisledByOneSlowClock` and the test of the status page require that. It costs one field in gossip.
