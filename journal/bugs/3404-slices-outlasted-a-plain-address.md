# B3404: slices outlasted a plain address

**How it showed.** A model that tested the fix of [B3015](3015-overtime-removed-jobs-for-nobody.md) found it. A script that drained 14,000 jobs needed just under a second. Its plain address answered `UNCERTAIN` at 0.8 s, the script was then committed, and nobody got the jobs.

**Cause.** Every request had a second of slices, however long its forwarder would wait.

**Fix.** A request from a forwarder that may give up is refused 0.55 s after it was sent, which leaves a quarter of a second for its entry and its reply.

**Cost.** The leader is not told a forwarder's patience, so it takes the shortest default. A proxy, which waits 1.7 s, therefore clears only about half as large a backlog as before. Requests with unlimited patience, and those at cluster addresses, are unchanged.

**What is left.** A patience that is set below 0.8 s, or a commit that takes over a quarter of a second, can still lose such a reply, as it can that of any pop.
Having each batch say how long its sender will wait would be exact. It needs a new field in the forwarder's message, and was not tried.

**Test.** `group.TestSlicesEndBeforeTheirForwarderGivesUp`.
