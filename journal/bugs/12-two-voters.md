# B12: two old disks of two voters elected each other

Found by an independent review of `8d8a9ea`.

**How it showed.** In a group of two, B moved to another machine, and the log recorded that. The group grew to five. B then went back to the directory that it had left,
and A was rolled back and rebooted. That is one deceiver beside one disowned directory, which the guarantees allow. The two elected a leader, and answered with old data.

**Cause.** Two of two was a quorum even with a suspect in it, "as no more can be had". But only A held the record that disowned B's old directory, and A had forgotten it.

**Fix.** The exception is deleted. With a suspect, a quorum of n is n/2 + 2 for every n, so among two a suspect waits for a vouch. Whoever gives that
also promises not to go back. The model finds the bug without `SpareOfTwo`; it had never been run with a fork among two voters.

**Why it must wait.** These look the same to A and B:

1. They are a group of two. A reboots, and B's process restarts.
2. The case above, with the other three cut off.

A has an old log and no witness, and B the same log and a witness that vouches for it. To serve in the first is to give a stale read in the second.

**Tests.** `sim.TestAnOldDirectoryBesideOneDeceiverOfTwoVoters`, the original case, which is also a planted bug. The simulator's guard on every election and commit no longer allows two of two.

**Cost.** In a cluster of two nodes, every reboot needs `tappet node vouch`. So does one in the moment of growing through two voters, or shrinking to them. A disk of two that really was rolled back
no longer catches up by itself: see "A lost majority" in [the guide](../../docs/recovery.md#a-lost-majority). Clusters that stay at three nodes or more are not affected.

**Review.** An independent review found no hole in the rule, and that the simulator's judge and operator excuse only sets of one or two voters. But `tappet dev --nodes 2` no longer resumed
after a reboot: it vouched for the pair until [B111](111-dev-vouched.md), and now says how to. And the guide's advice on the old one of two was unsafe for a
disk from while the second was still joining, which is a sole voter. It is narrower now, and `sim.TestTheOldOneOfTwoMayBeVouchedFor` follows it.
