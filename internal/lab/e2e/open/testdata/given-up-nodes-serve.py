#!/usr/bin/python3
"""Three nodes that `tappet recover` gave up sell a sold seat again, if they are started where they cannot reach the others.

Three of five nodes are killed, and their groups are recovered. Ann buys a seat. The three are then started behind a cut.
They are a majority of the old groups, and nothing tells them of the recovery, so they sell that seat to Bob.

With CONTROL=1, there is no cut, and they end.
"""
from operator_kit import *

nodes = new_cluster(range(1, 6), groups=3)
kept, lost = nodes[:2], nodes[2:]
kill(*lost)
kept.append(join(6, *kept))
until(lambda: "joins the cluster" in tappet("recover", kept[0].url())[1], 20)
status, said = recover(kept[0], "--accept-loss")
status == 0 or give_up(said)
write(kept[0].plain, {"seat": "ann"})

if not CONTROL:
    cut(lost, kept)
[n.start() for n in lost]
sold = until(lambda: ask(lost[0].addr, "SET", "seat", "bob", "NX", "GET", timeout=1) in (None, "bob"), 15)
finish(["the nodes that were given up sold Ann's seat to Bob"] * sold)
