#!/usr/bin/env python3
"""A backup fails while the operator's machine cannot reach one node of five, though a proxy beside it serves every key.

CONTROL=1 kills that node as well, and the backup then succeeds. TOOL=restore shows the same for a restore.
"""
from operator_kit import *

nodes = cluster(5)
values = write(nodes[0].plain, seats(1000))
tool = os.environ.get("TOOL", "backup")
if tool == "restore":
    tappet("backup", nodes[0].url(), f"{TMP}/backup")[0] == 0 or give_up("no backup to restore")
    kill(*nodes)
    nodes = new_cluster(range(11, 16))

leads = {n["name"]: n["leads"] for n in overview(nodes[0])["nodes"]}
far = max(nodes[1:], key=lambda n: leads[n.name])
leads[far.name] or give_up("only the first node leads")
sh(f"nsenter --net=/run/netns/h{far.i} nft 'add table ip cut; add chain ip cut in {{ type filter hook input priority 0; }}; "
   "add rule ip cut in ip saddr 10.77.0.254 ip protocol tcp reject with tcp reset'")
if CONTROL:
    kill(far)
if tool == "backup":
    many(proxy(nodes), [("GET", k) for k in values]) == list(values.values()) or give_up("a proxy does not serve every key")

status, said = tappet(tool, nodes[0].url(), f"{TMP}/backup", timeout=40)
print(status, said.splitlines()[-1])
finish([f"the {tool} failed with four of five nodes in reach"] * (status != 0))
