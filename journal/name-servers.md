# Going by a host's last addresses

## The problem

The manual sets clusters up by host name, and every connection looked its host up afresh, within a limit of 2 or 3 s. A resolver waits 5 s before it asks its second server.
So with the first of two silent, a restarted node had not caught up after 30 s, a new node had not joined after 60 s, and `tappet status` said that no group served.
With both silent, pausing three nodes for 3 s each, one at a time, stopped the cluster.

## Options

| Option | Verdict |
|---|---|
| Longer limits on connecting | Not built. The limits are short so that the end of a split is noticed, and no limit helps when all servers are silent |
| Nodes gossip their IP addresses | Not built. Behind NAT a node does not know the address by which others reach it |
| A lookup outlives its caller, and its last answer is kept | Chosen. Callers retry anyway, so none of their limits had to change |

An old address is safe, because every connection checks whose node it has reached. So even "no such host" does not erase one.
A known host waits 100 ms for a fresh answer, so that working name servers still lead to a host that has moved. Answers are reused for a second;
before, one dead node of five caused 96 questions a second. Commands that ask only once, such as `status`, start their clock after the lookup.

With the first server silent, the restarted node now catches up in 2 s. With both silent, every seat was read within 1 s after the three pauses.

## Two things that memory alone did not mend

**Restarts.** After a power cut the name servers may come up last. So a node keeps the addresses in its directory.

**Nodes that led nothing.** The two tests with all servers silent failed in about half of their runs, with the nodes all ready. The Go client had never dialled
some node, as that had led no group, and could not look it up once it did. The client now asks for `CLUSTER NODES` when it connects and once a minute,
and looks up the hosts that it does not know. It does so only if the cluster uses names. The same tests then passed in 8 runs of 8.

A process that has never seen a name still needs a name server.
