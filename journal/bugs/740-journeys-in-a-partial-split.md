# B740: With three broken links, a third of the journeys between two leaders fail

A model that tested a record of requests against every promise found this on real processes of 0d1a02ad, and the lines of code below are those of that commit.
Its model-labelled class is "other promise", and it takes an ordinary fault.

With three links cut, a third of the journeys between two leaders keep failing.

This is another promise, and takes a partial split.

Of five nodes, n3-n4, n2-n3 and n4-n5 are cut, so every node reaches a majority. From 7 to 22 s later, 31 to 38 of about 96 `MSET`s between groups of n3 and n4 got `TRYAGAIN`, each on keys that no other client wrote. So did 7 to 16% of plain `GET`s of the second key. `tappet status` exited 0. Three runs of three failed. The control, which cuts only n3-n4, passed.

`otherMember` picks a relay at random for each letter, even one that the sender cannot reach (internal/core/engine/post.go:82). Only n1 will do, so a question and its answer get through one time in nine, and are tried every 200 ms. I would answer by way of the node that brought the last letter, and otherwise send to every linked member.

## State

It is open, and no fix has been tried yet. `open.TestJourneysInAPartialSplit` shows it, and is marked as expected to fail.
