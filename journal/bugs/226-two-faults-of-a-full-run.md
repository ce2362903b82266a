# B226 and B227: two faults that a full run of the tests showed

Both are **open** and marked. Neither gives a wrong answer. Each test failed once, in a run with nine packages side by side and a load average of 60 to 90
on 32 cores, and had passed in the full run before. Neither cause was traced.

**B226.** In `TestARepairWaitsForRoomAndSaysSo`, an empty node joined to take over from a dead one. Some replicas were rebuilt, and the repair then waited for room
until the test gave up. The five groups need 17.5 MB of the 18 MB that repairs may fill. So either the estimate of room counts a little too much,
or the newcomer was given a group that the repair did not need.

**B227.** In `TestPipelinedScriptsDoNotShareTheLimitsOfOneRequest`, five of ten pipelined scripts that write 1 MB each ran out of the forwarder's time.
Their deadlines all count from when they were read, and each batch waits for the one before it.

In the same run, `TestStrangersTakeNoMemoryLeadershipOrMetrics` saw three elections during its first flood, which looks like B31. That test is unchanged and unmarked.
The full run now starts only four packages at a time, so that their floods starve each other less.
