# B892: A node that starts while another is down can go by one wrong clock

The model that mended [B819](819-one-clock-dates-streams.md) found this remainder by reading. It has been shown in a test of the group, and not on real processes.

A node remembers its peers' clocks only while it runs. If it starts while one node of three is down, it knows two clocks. If those differ, it takes the earlier, which is the wrong one if the wrong clock is behind.
`TIME`, `EXAT` and the idle times of streams then go by that clock until the third node is heard. With five nodes, it takes two that were never heard and two wrong clocks.

## The fix

Two clocks that disagree cannot say which is right, so the time is *disputed*. While that lasts, a batch that shows a Unix time, stores one or goes by one is refused whole (`Call.needTime`). A tester then found [B1063](1063-a-dispute-reordered-a-pipeline.md), [B1064](1064-a-dispute-was-not-reported.md) and [B1065](1065-a-drifting-clock-voted-twice.md).
A proxy that has never been told a sure time refuses `TIME` too.

Peers could also pass on the clocks that they remember. That was not built, since it needs a new field between nodes, and does not help after a power cut.

`group.TestANodeThatNeverHeardAVoterIsNotMisledByOneSlowClock` was marked, and now also tries four commands. `forward.TestAProxyTellsNoDisputedTime` is new.

## The cost

Consumer groups, `TIME` and absolute expiries are unavailable in that state, even where the earlier clock is the right one. Clocks that are under 2 s apart still go by the earlier. New ids in streams and feeds do so in any case, so `XTRIM MINID` can later take such entries for old ones.
A first form refused `XADD` too. Three seeds of the simulator failed on that, since a majority with one wrong clock must take writes.
