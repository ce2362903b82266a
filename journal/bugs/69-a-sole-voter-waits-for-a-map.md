# B69: a sole voter waits for a newer map without limit, and then 2 s more

**How it showed.** Two of 100,000 fresh seeds missed the 5 s with a quorum of one. In both, a single node was growing, and was restarted with its own disk
while it was still a group's only voter. Neither run reported a wrong answer. The seeds are those of `aad3784`; any change to the core makes them other runs.

- *5200067859: the map never comes.* n1 starts at 35.99 s with map 4, just as n2 and n3 are killed. By 36.13 s a frame that was on its way has told it of map 6.
  Nobody is up to pass that on, and at 41 s none of its three groups has a leader, not even the one that no map moves.
- *5200078634: the map comes late.* n1 starts at 46.21 s with map 5. By 47.6 s, within its 2 s of listening, it hears of map 6. Gossip is faulty until 50.0 s and the
  map keeps changing, so it has the newest only by 50.2 s. Group 2 then has 2 s more to listen, and the 5 s end at 51.3 s.

**Cause.** One for both: the wait that [B2](02-old-founder.md) added. At each tick at which any node, up or not, was last heard with a newer map, `Engine.awaitMap` starts
a sole voter's 2 s of listening afresh. So it stands 2 s after it has caught up with the map, or never. B2 gives the wait as a cost, but it breaks the 5 s.
Without `awaitMap` both seeds and the test below pass, but B2's stale reads return.

**Fix.** None yet: the bug is **open**. If the map never comes, start a node that has it, or restart the sole voter, which forgets what it heard. (Restart it only if its directory is the
current one: the wait is what keeps an old one from serving.) Left to try, in `spec/` first, as it changes R8:

- Once the map has come, stop listening as soon as every other node that it names for the group has reported no other history. That would mend the second seed, where n2 was answering.
- Have a node send its map before any frame that gives its version, so that nobody hears of a map without having it. That would mend the first. A limit on the wait would not do:
  it brings back the stale read of `sim.TestAFounderThatHasHeardOfANewerMapWaitsForIt`. B2's open case, of a founder that has the map and hears nobody, needs mending with it.

**Test.** `sim.TestASoleVoterThatHearsOfANewerMapServesWithin5s`, marked as expected to fail, scripts both. With a map that comes after 3.5 s, n1 serves after 5.5 s.
With none, it had not served after 60 s, and its status gave no reason; after another restart it served in 2 s.
