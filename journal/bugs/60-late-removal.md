# B60: a late copy of `node remove` removed a later node of that name

Found by an AI model, by reading.

**How it showed.** In going through the `TAPPET` verbs after B8 and B11. A node was removed, and its machine joined again under its
name. A copy of the request then removed the new node, and would do the same in another cluster at that address.

**Cause.** The request held only a name.

**Fix.** The command looks the name up first, and the request names the cluster and the node's number, which is never used again.

**The other verbs.**

| | A late or repeated copy |
|---|---|
| `identify`, `overview`, `replicas`, `ticket` | changes nothing that matters |
| `found` | names each founder's process by its nonce. It could still hand the first map to a directory that had lost its `member` file, and now cannot |
| `vouch` | see B11 |
| `backup` | see B8. A very late first request freezes a group again, which is dropped after 10 s |
| `restore` | names the cluster and the backup, and each group's log goes through a restore once. If the command was given up, a late first request still closes an empty group, as a slow one would |

**Test.** `members.TestALateCopyOfARemovalRemovesNobody`.

**Cost.** The node that is asked must have heard of the one to remove; the command waits 3 s for that. The command and the nodes must be of one version.

**Review.** An independent review read it for a stale overview, a name that two nodes bear, and a mix of versions, which is refused. It found nothing, and the tests that were changed are as strict.
