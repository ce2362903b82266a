# B1204: at round trips of 400 ms, a restart in a bare majority takes up to 6 s

A model that tested the roll call of [B970](970-given-up-nodes-serve.md) found it. Two nodes of five were silent, and one of the others was killed and started at once.

All groups served after 4.7 to 6.0 s, and 17 tries of 18 took over 5 s. Release 1.0 took 3.6 to 5.9 s, and 4 tries of 9 took over 5 s. A trace of every message showed that the roll call has no part in it.

**Cause.** The restarted node needs two round trips to connect, and one more to answer. By then, 1.2 s after the kill, the other two had stepped down for want of a quorum.
A node that has lost its last group hangs up, so that its old heartbeats keep nobody loyal. That closed the very links which the election needed, for two more round trips.
While they opened, the nodes disagreed on who was fit, so two candidates went on and split the vote. That cost another 1.7 s.

**Fix** (`leading.Policy.dispensable`). A node keeps its connections if it is linked to some peer, and no peer that it hears could commit without it. Its followers learn from its next message that it no longer leads.
The script now takes 3.7 to 4.1 s. In the simulator, 200 seeds took a median of 3.2 s and at most 4.2, where it was 4.9 and 5.9.

**Tried first.** Going by each peer's last report changed nothing, because the two dead nodes had last said that they reached everybody.

**Cost.** If such a node's uplink has a queue, its old heartbeats are delivered, and not thrown away.

**Tests.** `sim.TestABareMajorityServesWithin5sOfARestartOnFarLinks` and `open.TestFarRestartServesLate`. The simulator had missed this because its connections opened at once. A scenario can now have them take two round trips.
