# B370: a node's loop and its last helper waited for each other

**Fixed.** No release had it, and no answer was wrong. The node stopped answering until it was restarted.

**How it showed.** In two of four stretches of the torture test, a node went silent soon after it had started. Restarting whole clusters under load showed it twice in eight runs.

**Cause.** Since `6804f4cf`, the last helper applied followers' entries between shifts. A task that needs those entries waits for them while it holds the engine's lock.
If the last helper had taken a task too, it waited for that lock, and never applied them.

**Fix.** Those entries have a goroutine of their own again. That gives up the gain that [helpers.md](../helpers.md) reports for the last helper, and we have not measured speed since.
The same restarts then passed 32 runs, and no node went silent.

**Test.** `loop.TestTheCrewRunsEachTaskOnceAndEachJobInOrder` now has tasks wait for the entries under the lock.
