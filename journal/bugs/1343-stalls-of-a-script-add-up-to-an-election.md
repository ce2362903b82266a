# B1343: on crowded cores, a flood of endless scripts caused elections

**Fixed.**

**How it showed.** `scripts.TestAFloodOfSlowRequestsMovesNoLeaderAndFailsNobodyElse` failed now and then beside other tests. With ten copies on four cores, its floods of endless scripts moved leaders in 6 runs of 30.

**Cause.** We had guessed that the node gave way, since it logged that it avoids leading. A trace showed one turn of 400 ms or so in each failure that we read, and the followers had stood for election.
A stall counts for at most 15 ms of a script's 100, so that a pause of the node fails no honest script. An endless one therefore outlasted six stalls, however long they were.

**Fix.** A run that has had three stalls, and has worked for 4 ms between them, also ends once it has lasted 200 ms by the clock. The same crowd then moved no leader in 50 runs.
Our first version lacked the condition on work, and would have let a few long pauses fail a short script.

**Test.** `sandbox.TestLongStallsDoNotAddUpToAnElection`.

**Cost.** On a node that is starved of CPU, a script that needs over 4 ms can run out of time a few stalls sooner.
Beside 36 busy loops on four cores, a script of 4,000 `XADD`s failed 2 times of 14 before, and 4 of 19 after. One of 1,500 never failed.
