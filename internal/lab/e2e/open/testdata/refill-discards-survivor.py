#!/usr/bin/python3
"""If a survivor missed a handoff, `tappet recover` refills its whole group from the backup, and discards writes that the survivor held.

This is the rest of B640. Ten nodes make two cells. A backup is taken, and 2,000 more seats are sold. Merges are ordered, and one node
dies. The rest of its cell finishes the handoffs, and is then lost. Nobody has written since the node died, so it has every
acknowledged write of its groups. It comes back, and `recover --accept-loss --backup` discards its logs of the takers, and has the
givers drop their keys. So sales that the survivor held are gone.

This breaks a promise (recover uses the newest surviving log). A refusal passes. With CONTROL=1, the node stays up through the handoffs.
"""
from operator_kit import *

nodes = new_cluster(range(1, 11), groups=50)
sold = write(nodes[0].plain, seats(2000, "before"))
tappet("backup", nodes[0].url(), f"{TMP}/backup")[0] == 0 or give_up("the backup failed")
sold |= write(nodes[0].plain, seats(2000, "after"))
others, (survivor, *lost) = cells(nodes)

order_merges(nodes)
if not CONTROL:
    kill(survivor)
tappet("config", others[0].url(), "merge-after", "1h")  # So no group is retired yet.
until(lambda: not any(saved_map(n).get("handoffs") for n in nodes if n.alive()), 40) or give_up("the handoffs did not end")
kill(*lost, *[survivor] * CONTROL)
tappet("salvage", "--accept-loss", survivor.dir, f"{TMP}/held")
held = keys_in(f"{TMP}/held", 20)

survivor.start()
until(lambda: {n["name"] for n in overview(others[0])["nodes"] if not n["up"]} == {n.name for n in lost}, 20)
status, said = recover(others[0], "--accept-loss", "--backup", f"{TMP}/backup")
print(brief("\n".join(l for l in said.splitlines() if re.search("discards|filled|serve again|tappet:", l))))
if status != 0:
    give_up("the recovery failed") if CONTROL else finish([], "recover refused")
settled(others[0]) or give_up("the cluster did not settle")
gone = [k for k in missing(others[0].plain, sold) if k in held]
print(f"the survivor held {len(held)} acknowledged sales, and {len(gone)} of those are gone")
finish([f"recover discarded {len(gone)} acknowledged writes that its survivor held, such as {gone[0]}"] if gone else [])
