# B1101: No signal said that the controller had stopped

**Who found it.** The model that found [B822](822-a-seat-taken-by-turns.md). That fix ended one endless step, but another would have gone unseen in the same way.

**Cause.** The health of group 0 said only whether it could commit.

**Fix.** A node notes when its controller begins a round. If that has not ended after 30 s, the node is unready. If it leads group 0, that group counts as stopped, so `tappet status` exits 1 and the alert fires.

**Tests.** `cluster.TestANodeSaysWhenItsControllersRoundDoesNotEnd`, and a case each in the tests of `admin` and `monitor`. No way is known to stop the controller of a real process, so it was not shown on one.

**Cost.** Gossip has one more field, which older nodes ignore.
