# B3780: A wrong state and its copy outvoted the sound replica

**Who found it.** A model that flipped a bit in a leader's memory under a flood of writes, in [the check after release 1.1](../check-after-1.1.md). It then had only a caveat in the manual.

**How it showed.** A follower took the leader's snapshot before any scrub. The next round named the one sound node, and the manual said to wipe it. In the simulator the verdicts were "agrees, agrees, odd".

**Cause.** A round counted replicas as if each had reached its state by itself. One that took a snapshot has only its sender's word.

**Fix.** Rule D5 of [the specification](../../spec/README.md#states-that-differ): a snapshot names its source, and states with one source count as one. Such a round is now a tie. The alert fires, nobody is told to wipe a node, and `recover` and `salvage` ask which copy to trust.
Only the last option was built.

| Option | Why, or why not |
|---|---|
| Compare before each snapshot, and send none in a tie | Every snapshot would wait for a hash of the whole group. If a majority needs one, there is nobody to compare with. |
| Remember the source only in memory | A restart of the copy would bring the bug back. |
| Log the source as a finding | The leader may die first, and each snapshot would cost an entry. |
| Never count a copy | A copy that agrees with a third replica is good evidence against its source. |
| **A note in the snapshot, outside the hash** | It is saved with the very state that it describes. |

Three things needed care. A copy that agrees only with its source is not confirmed, even if no other replica is up. A replica that was already named causes no tie. And until a copy is confirmed, a flip in the *third* replica is a tie too,
where it used to be named. So the leader asks for a round a minute after a snapshot, and does not wait for the hour.

**What is left.** A tie does not stop the wrong replicas from serving, which is [B3781](3781-a-flipped-bit-is-served.md). Before format level 13, no snapshot names its source.
A copy that restarts before its next checkpoint has its source again, until the next round.

**Cost.** A snapshot at level 13 has a few more bytes. A group whose state was copied is hashed once more on each replica, at most once a minute, and not with `scrub-every off`. We did not measure that again: [scrubbing](../scrubbing.md#cost) has the cost of a round.

**Tests.** `sim.TestACopyDoesNotOutvoteASoundReplica` failed before the fix. `TestACopyCountsOnceARoundHasConfirmedIt`, `TestACopyThatGoesWrongIsNamed` and `TestACopyDoesNotReopenAFinding` hold what must not be lost by it. Four planted bugs go with them.
The flip was not repeated on real processes.

The first test used a log of 1 kB to force the snapshot. The sound node then took one too, after a second's absence, and all three agreed on the wrong value. That may be why one run of the first check named nobody, but we cannot show it.
