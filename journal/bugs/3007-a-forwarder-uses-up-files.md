# B3007: a plain address used up its node's files

**Who found it.** A model that tested crowds of connections, on release 1.2.0.

**How it showed.** With a limit of 1,024 files, 320 ordinary clients of eight users at a plain address used up all of a node's files, though it admitted 512. It accepted nothing and saved no snapshot, but went on leading, so writes through other nodes failed too.
The script passed on later builds, which open fewer links for one host. With a host for each connection of a user, as it now has, it failed again.

**Cause.** A forwarder has two links to each node for each of up to 32 clients of each user, and nothing counted them.

**Fix.** Links count against the open files, as waiting commands do, so fewer clients are admitted. A link that would pass the limit is not opened. And clients are kept apart only as far as an eighth of the allowed connections goes, which the users divide. The rest share links.

**A first design lost.** It had clients share links once few files were left. The node kept its files, but 487 of 640 requests failed, and so did 150 of 500 writes at another node.
All 320 clients had chosen their links in one turn, before any was counted, and those links also filled the other nodes' places. It is in the commit "Count links and spare connections against the open files", and the next one removes it.
With the present design, two runs answered all 19,200 requests with 542 files open.

**Cost.** Where files are few or nodes are many, a greedy client can delay others that share its link. With 65,536 connections and five nodes, that begins at 26 users. Each forwarded call costs one more comparison, which we did not time.

**Tests.** `forward.TestAForwarderWithFewFilesSharesItsLinks`, `forward.TestAForwarderThatIsOutOfFilesOpensNoLink` and `front.TestLinksLeaveLessRoomForClients`. The script is `open.TestForwarderUsesUpFiles`.
