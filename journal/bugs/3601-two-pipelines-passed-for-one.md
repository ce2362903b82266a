# B3601 and B3602: in a rush, a resent pipeline ran its write twice

**Who found them.** A model that tested the cluster past its capacity.

**How they showed.** With no fault, an overloaded forwarder served pipelines of a booking and 200 or 400 reads. A client timed out after 1 s, closed, and resent. Release 1.2.0 had almost none of these doubles.
They came with the rule that finished replies are written first, after which a connection can be owed no reply for most of a rush, while its input waits.

**Cause.** A connection's `readable` meant only that it might have input, and the rule on copies took that for a fact in one place and ignored it in another.

- B3601: a go that ran out of time left it set, though the socket was empty. So the next pipeline passed for more of the last, and its write had no mark.
- B3602: a client that closed while the rest of its pipeline lay unread in TLS counted as owed nothing, and left no mark.

**Fix.** At a forwarder, `readable` is made exact after each read, by asking the kernel if need be. One function, `isUnfinished`, says whether a client awaits more, both when it leaves and for the warnings to other nodes.

| Doubles in one run of the tester's script, on four cores | Before | After |
|---|--:|--:|
| B3601, plain addresses | 89 | 0 |
| B3601, proxy | 14 | 0 |
| B3602, plain addresses | 690 | 0 |
| B3602, proxy | 3 | 0 |

The proxy shared its cores with the load there, and answered few copies in time, so its rows show little.

**Cost.** One system call for a read that stops before it has seen the socket empty. A lone command never does. We did not time it.

**Tests.** In package `front`: `TestAPipelineThatTookSeveralGoesEndsWithItsLastCommand` and `TestAClientThatLeavesBeforeTheRestOfItsPipelineIsReadLeavesAMark`.
