# B46: groups were left a voter short by a node that could have caught up

**Partly [open](../../docs/known-issues.md).** Found by an independent review of `8d8a9ea`.

## A directory that was put back exited

**How it showed.** A node was started without its volume, and the empty directory replaced it. The real one was then started at a new address, as in a container, or
its peers' calls took 4 s to arrive. It exited as replaced, and its successor was gone for good.

**Cause.** It asked for its place only if its successor's calls reached it within 2.5 s.

**Fix.** A replaced node exits only while its successor is up. If that stays down for 12 s, in which the node is in touch with group 0, it asks for its place as an empty directory would. That is an ordinary move, so it counts
nowhere before it has caught up.

**Tests.** `names.TestADirectoryIsPutBackAtANewAddress`, `names.TestADirectoryThatIsPutBackIsCalledLate`. `names.TestAReplacedDirectorySaysWhereItsPlaceIs` required the exit with the successor gone, and now requires it with the successor up.

**Cost.** An old machine that wakes while its successor is down for over 12 s looks just like a directory that is put back. It takes its place, and the successor exits when it returns.

## A wiped node waited for group 0

**How it showed.** Group 0 had lost its majority. A node of another cell was wiped, and stayed empty, though its own groups served.

**Cause.** Only group 0 gives out numbers. A wiped node once kept its number, but an old machine that woke could then shut out its successor, and stop a cell ([identity.md](../identity.md)).

**Fix.** After 10 s without group 0 it keeps the number, if that node is down and all of its groups commit without it. Its replicas are empty and have new ids, as after the loss of `store`, so nothing
changes in who counts. If the old directory wakes, the one that has committed more in the same groups stays, whichever came first. Of two that advertise one address, the one that it leads to stays. A peer compares them when
one calls, and a node does when gossip has a report of it that it did not make.

**Tests.** `names.TestAWipedNodeCatchesUpWithoutGroup0`, `names.TestTheOldMachineWakesBesideASuccessorWithItsNumber`; `cluster.TestANumberIsKeptOnlyWhereNoGroupWaitsForTheOldDirectory`, `TestANodeGivesWayOnlyToATwinThatIsFurtherOn`.

**Cost.** A hello and its answer have more fields, which an earlier build ignores. Two directories with one number cannot both vote. So if the old one wakes while groups are divided between them, in the middle of the copy, and two
others of a group are down as well, that group waits for one of those. Had the old one stayed dead, it would have waited too.

**Review.** An independent review started both twins at once, eight times, over TLS, with two others down. The old one always ended, and every group served. Two cannot both give way, as each compares an earlier count of the other's
with a later one of its own. Neither deletes anything.

**Still open.** That wait breaks the promise that neither machine exits while a group needs it: `names.TestTheOldMachineWakesInTheMiddleOfTheCopy` shows it. No rule for who wins can mend it, since each twin is the third voter of some group, and they cannot take turns, since
to swap them a group needs both at once. They would need two numbers, or routes by replica ([identity.md](../identity.md)). The fix stays, as the old bug needed only a wipe while group 0 was down.
By reading, there are two more gaps. Twins whose maps give them different groups cannot be compared, so the one that comes second exits. And twins that advertise one host name both stay if each resolves it to itself.

A second review found no small mend either. A replica's id has its node's number in it, so the twin that loses cannot take a new number and keep its votes. To let the successor vote only once it has every group
would narrow the case, but groups swap their voters one by one. What is left is to route by replica, with two links, two healths and two reports for one node, which was not tried. The test now waits until no follower lags before it slows the links, and until a twin
has given way before it writes. Which groups have swapped still depends on timing, so it may pass.

A third review found that test less strict for it. It forgave the successor any exit, so a planted panic passed as the known bug. And the wait allowed 15 s without a write, where the promise is 5.
It now writes at once and again after the wait, and a twin may end only by giving way; the plant fails it. The wait for followers only sets the scene, and `Sometimes` hides no more than `Bug` did, except the day that this is mended.

**A third attempt** forced the choice each way in that test, whose cell has three groups. With the successor left, the large group stopped. With the old machine left, all three did: the successor had just caught up
in the large one, and the old machine's first acknowledgement committed the swap. That left a joint configuration, which needs both twins for itself. So no choice mends even one such group, and the present rule is kept. These were only reasoned through:

| | Why not |
|---|---|
| The twin that exits sends its replicas to the other | They would arrive without their witness, as suspects, and three voters with a suspect are no quorum |
| Each group first drops the two nodes that are down | A write would then be acknowledged on two disks |
| The successor votes nowhere until it has every group | If the old machine stays dead, as most do, two more failures in the copy stop all groups, and not only those still to copy |
| Routes by replica | A leader takes any unknown replica on a member's node for its next voter, so the twins would replace each other for ever. It needs a rule for who counts, besides two links, healths and reports |
