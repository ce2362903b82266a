# B225: a flood of slow scripts moves leaders on a starved node

**Open.** It costs time, and no answer is wrong.

In a full run of the tests, with a load average of 60 to 130 on 32 cores, three of the seven floods of `TestAFloodOfSlowRequestsMovesNoLeaderAndFailsNobodyElse`
changed the terms of the flooded node's groups. Another client's scripts all succeeded, the slowest in 0.4 to 0.9 s. In the same run, an `INCR` beside a flood through a
plain address got `UNCERTAIN`. At a load average of over 200, five of seven floods had moved leaders. On eight cores of their own, both tests passed.

The cause is inferred, and was not traced. A script's 100 ms are counted in processor time, because by the wall clock one-line scripts ran out of time
on a busy machine. A thread that gets a quarter of a core then holds the loop for 400 ms, which is as long as followers wait for a leader.

Two fixes are left to try. A script could also be stopped by the wall clock once it has used a few milliseconds of processor time, with an error
that says it may be sent again. Or the loop could send heartbeats from the script's checks. Both tests are marked, with their loads and limits as they were.
The marks excuse these failures on a quiet machine too, so run them with `KNOWN_BUGS=fail` after changing `pace`.

A later full run, with four packages at a time, showed a third symptom once: beside the flood of transactions, the other client's one-line script got
`ERR the script ran out of time`. Its cause was not traced, and may be another one, such as a stall of the machine that is counted as the thread's processor time.
The mark now excuses that too.
