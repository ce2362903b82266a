# B970. Nodes that were given up serve until they hear from the cluster

**Partly open. Found by:** a model that read the journal for losses of which the manual only warned.

**How it shows.** Three of five nodes are lost, and `recover` gives them up. They are then started behind a cut. They elect leaders, and sell a seat that the recovered cluster has sold.
If they could reach the others but only slowly, they served until the first answer came.

**Cause.** They are a majority of the old groups. Only another node can tell them of the recovery.

**Fix of the slow case.** A node that starts first asks its peers whether it was given up, while it reads its disk. Until then it serves no client (F12 of [spec/recover.md](../../spec/recover.md)).
At round trips of 400 ms from the survivors, the three had sold all nine seats again, and now sell none.

The first version held back the replicas' messages instead, so that the election came after the wait. Three nodes that started beside two silent machines then served after 4.9 s, not 3.7 s, at round trips of 400 ms.

**Cost.** If all of a node's peers are starting too, and one of them is silent, it waits for up to 1.5 s. In that case three nodes served after 1.6 s, not 0.4 s, on a quick network, and after 3.9 s at round trips of 400 ms. A restart beside a running node waits for nothing. The hello has one more purpose, and its answer one more field, which release 1.0 tolerates.

**Why the cut has no fix.** Take two runs. In one, three nodes were stopped and given up, and start behind a cut. In the other, all five were stopped, and the other two never come back.
The three have the same disks and get the same messages in both, so they act alike, and in the second they must serve. Any longer wait only moves the line, which is now at answers that take over 1.5 s.
To wait for a vouch whenever a bare majority starts would give up that promise, and three that had only been paused or cut off would still serve.

**An attempt to refuse instead.** A build whose roll call waited for every peer, or for one that was past its own, did end the second sale. But four of five nodes that were restarted together then did not serve in 20 s, and never would have.
That is an ordinary power cut with one dead machine, in which the majority must serve within 5 s, so the build was not kept. No weaker rule is enough, since a recovery may give up four nodes of five, or a whole cell.
To wait only after a long stop does not tell the two runs apart either, as both can have one.

Three nodes that were really powered off, as the command demands, do not serve: they have lost their witnesses, and three suspects are no quorum. The script passes if it drops those. So the bug needs three whose machines stayed on, or four or more, or a wrong vouch.

**Narrowed by the archive.** Lost nodes that are cut off from the survivors can often still reach a bucket. Each manifest now lists the nodes that were given up, and a node that starts also asks the archive. If a later history lists it, it ends.
A restart waits for the place only within the same 1.5 s, and not at all beside a running node. A place that is down or slow shows nothing.
A clone that [takes the place over](2042-a-clone-at-the-same-addresses.md) and is then recovered could stop its original's next cold start. So the node does not note what it has read, and says how to undo it.

A new id for a recovered cluster was weighed too. The lost nodes would keep the old id, and so serve just the clients that nobody has told. Every recovery would also refuse the clients of the cells that had lost nothing.

**Tests:** `TestANodeAsksWhetherItWasGivenUpBeforeItServes` and `rescue.TestNodesThatWereGivenUpLearnOfItFromTheArchive`. `open.TestGivenUpNodesServe` shows the cut, and is marked as expected to fail.
