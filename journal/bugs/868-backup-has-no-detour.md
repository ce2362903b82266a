# B868: Backup and restore fail while one node is out of the operator's reach

**Class:** other promise. **It takes** an ordinary fault: one cut link. It was found by a model that tested the operator's tools.

## How it showed

One node of five refused all connections from the operator's machine, and still reached its peers. A proxy on that machine served every key. `tappet backup` tried for about 20 s, and exited 1 with "connection refused", leaving an unfinished directory. That happened in 3 runs of 3.

`tappet restore` failed in the same way, and changed nothing, in both runs in which the node was known to lead a group. It passed in an earlier run that did not check that. When the node was killed as well, both commands succeeded at once (3 runs).

## The promise

Backup and restore carry on through the loss of any minority of nodes (docs/backups.md). For a backup, docs/guarantees.md says "the loss or silence of any minority". Here the node is lost only to the operator's machine.

## The cause

`leaders.at` in internal/ops/backup/leaders.go only ever dials the leader's own client address. A leader does not give up its groups when a client cannot reach it, so each refresh names the same node. The Go client and the proxy go round such a leader, but these tools cannot. `tappet recover --backup` uses the same code, and B817 is the same mistake in `tappet changes`.

## The fix

Once a node has given no answer, the tools send its calls to another node, which passes them on through the peer port. If that way fails too, they try the straight one again, and then the next node.
Only an admin may ask for that, and only the verbs `backup` and `restore` are passed on. The peer port needs no copy of the admin's password, and it is the one that the leader is known to answer.

`backups.TestABackupAndARestoreGoRoundALeaderThatIsOutOfReach` shows the bug.

## The cost

That node's groups cross the network twice, as base64. If the link drops packets silently, the first call waits for 10 s. Nothing is passed on below format level 11.
The other steps of `tappet recover` still need to reach every node that is up.
