# B3665: a key that was named by a new stream id was seldom reached

**How it showed.** A model that checked a record of clients' requests found it. A script ran `XADD` with `*`, and kept a hash under the new id. On 60 groups, 5 to 8 calls of 20 failed after 64 runs.

**Cause.** It is that of [B3091](3091-a-key-named-by-chance-was-never-reached.md), which missed this use of the clock. Each run read the time anew, and so named another key.

**Fix.** A batch that runs again for keys that it has found makes its ids from the time of its first run. Each is still above the stream's last, and none is before a `TIME` that the same run has had.

**Cost.** Such an id is as old as its request, and not as its last run. A script still needs further runs if others keep adding to its stream meanwhile, since its id then has to change.

**Test.** `group.TestAKeyThatIsNamedByANewStreamIDTakesOneMoreRun`.
