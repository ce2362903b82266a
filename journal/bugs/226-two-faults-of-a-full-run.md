# B226 and B227: two faults that a full run of the tests showed

Both are mended. Neither gives a wrong answer. Each test failed once, in a run with nine packages side by side and a load average of 60 to 90
on 32 cores, and had passed in the full run before.

**B226.** In `TestARepairWaitsForRoomAndSaysSo`, an empty node joined to take over from a dead one. Some replicas were rebuilt, and the repair then waited for room
until the test gave up. With six such tests side by side on three cores, it failed in 6 runs of 41.
The first guess was that the newcomer had been given a group that the repair did not need, but the status showed none. The five groups take 18.67 MB, and not 17.5, so they never fitted the 18 MB that repairs may fill.
The test had passed only when the last move began before the newcomer's word that it was nearly full had arrived. So the rule was wrong, and a race hid that.
The controller now adds up the groups' sizes itself, and a node may become as full as the fullest of the group's other nodes. The same trial then passed 42 runs of 42, with the test unchanged.
`placement.TestAnEmptyNodeTakesOverFromAFullOneOfItsSize` has no race.

**B227.** In `TestPipelinedScriptsDoNotShareTheLimitsOfOneRequest`, five of ten pipelined scripts that write 1 MB each ran out of the forwarder's time.
Their deadlines all count from when they were read, and each batch waits for the one before it.
Beside twelve busy loops on three cores it failed in 3 runs of 14. The ten were refused as one batch, and went again as two of 5 MB, which took up to 0.8 s each and held the loop for up to 260 ms.
Ten `SET`s of that size would have been read one by one, each with its own time, but a script's size shows only when it runs. Now scripts that were joined may write 2 MiB together, a refused batch is split in four,
and each part that is answered renews the time of those behind it, if their client is still connected. That is a new exception to the promise of 1.8 s. It then passed 8 such runs of 8. The exception was [later removed](../features.md).

In the same run, `TestStrangersTakeNoMemoryLeadershipOrMetrics` saw three elections during its first flood, which looks like B31. That test is unchanged and unmarked.
The full run now starts only four packages at a time, so that their floods starve each other less.
