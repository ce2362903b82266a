#!/usr/bin/python3
"""`tappet salvage --accept-loss` saves fewer of a node's keys if it is given more directories, after a merge.

Ten nodes make two cells. Merges are ordered, and one node dies. The rest of its cell finishes the merges, and is then lost, so the
dead node's directory has the last copy of that cell's keys. It is never started. The operator stops the other cell, and salvages all
six directories, since docs/backups.md says "Give every directory that you have". The newest map calls the merged groups retired, so
salvage ignores their replicas, although no other replica has their slots. A salvage of the one directory alone has those keys.

This breaks the promise of docs/backups.md that --accept-loss makes a backup "of what there is".
With CONTROL=1, the slots move but the groups are not yet retired.
"""
from operator_kit import *

nodes = new_cluster(range(1, 11), groups=50)
write(nodes[0].plain, seats(4000))
others, (survivor, *lost) = cells(nodes)

order_merges(nodes)
kill(survivor)
if CONTROL:
    tappet("config", others[0].url(), "merge-after", "1h")
until(lambda: not any(saved_map(n).get("handoffs") for n in others + lost), 40) or give_up("the handoffs did not end")
CONTROL or until(lambda: all(g.get("state") != "merging" for g in saved_map(others[0])["groups"]), 40) or give_up("no group was retired")
kill(*lost, *others)

tappet("salvage", "--accept-loss", survivor.dir, f"{TMP}/one")
tappet("salvage", "--accept-loss", survivor.dir, *[n.dir for n in others], f"{TMP}/all")
one, six = keys_in(f"{TMP}/one", 20), keys_in(f"{TMP}/all", 21)
print(f"the salvage of one directory has {len(one)} keys, and that of all six has {len(six)} of 4000")
finish([f"the salvage of all the directories lacks {len(one - six)} keys that one of them holds"] if one - six else [])
