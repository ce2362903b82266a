#!/usr/bin/python3
"""`tappet backup --partial` saves nothing if a cell stops soon after a merge.

Ten nodes make two cells. The cluster is split, and its spare groups then merge again. Before the emptied groups are retired, which by
default takes a minute, three nodes of group 0's cell die. `backup --partial` does not count an emptied group as stopped. But a
healthy group's file names it as the taker of some slots, so the command waits 20 s for its leader, and exits 1 with an unfinished
directory. Without group 0 the emptied groups are never retired, so no run can save the healthy cell.

With CONTROL=1, the nodes die after the groups are retired.
"""
from operator_kit import *

nodes = new_cluster(range(1, 11))
write(nodes[0].plain, seats(2000))
stopped, healthy = cells(nodes)
tappet("split", "--groups", 53, nodes[0].url())[0] == 0 or give_up("the split failed")
until(lambda: not any(saved_map(n).get("handoffs") for n in nodes), 10)
order_merges(nodes)
tappet("config", healthy[0].url(), *("split-groups", "off") if CONTROL else ("merge-after", "default"))
until(lambda: not any(saved_map(n).get("handoffs") for n in nodes), 40) or give_up("the handoffs did not end")
if CONTROL:
    until(lambda: all(g.get("state") != "merging" for g in saved_map(healthy[0])["groups"]), 40) or give_up("no group was retired")
kill(*stopped[:3])
time.sleep(6)

status, said = tappet("backup", "--partial", healthy[0].url(), f"{TMP}/backup")
print(f"backup --partial exits {status}: {said.splitlines()[-1][:200]}")
finish([] if status == 3 else ["the groups that still serve cannot be saved"])
