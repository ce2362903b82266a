# B46: a directory that was put back exited, and left its groups a voter short

**How it showed.** A node was started without its volume, and the empty directory replaced it. The real one was then started at a new address, as in a container, or
its peers' calls took 4 s to arrive. It exited as replaced, and its successor was gone for good.

**Cause.** It asked for its place only if its successor's calls reached it within 2.5 s.

**Fix.** A replaced node exits only while its successor is up. If that stays down for 12 s, in which the node is in touch with group 0, it asks for its place as an empty directory would. That is an ordinary move, so it counts
nowhere before it has caught up.

**Tests.** `names.TestADirectoryIsPutBackAtANewAddress`, `names.TestADirectoryThatIsPutBackIsCalledLate`. `names.TestAReplacedDirectorySaysWhereItsPlaceIs` required the exit with the successor gone, and now requires it with the successor up.

**Cost.** An old machine that wakes while its successor is down for over 12 s looks just like a directory that is put back. It takes its place, and the successor exits when it returns.
