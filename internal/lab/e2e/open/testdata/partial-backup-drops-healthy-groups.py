#!/usr/bin/env python3
"""`backup --partial` leaves out groups that have their majority, because it believes one node's hearsay.

One node of five is cut off from its peers, and the other four serve every key. The backup is given the cluster's URL,
which happens to name that node. With FAULT=kill, another node is killed just before the backup instead.
CONTROL=1 has the same fault, and leaves out --partial.
"""
from lab import *

nodes = cluster(5)
seats = [f"seat:{i}" for i in range(1000)]
if set(Conn(nodes[1].plain).pipeline(*[("SET", s, "sold") for s in seats])) != {"OK"}:
    give_up("could not write")

if os.environ.get("FAULT") == "kill":
    nodes[4].stop()
    until(lambda: not nodes[0].ready(), 3)
else:
    cut(nodes[:1], nodes[1:])
    time.sleep(6)
    until(lambda: tappet("status", nodes[1].addr)[0] == 0, 20) or give_up("the majority does not serve")
    if set(Conn(nodes[1].plain).pipeline(*[("SET", s, "sold") for s in seats])) != {"OK"}:
        give_up("the majority does not take writes")

status, said = tappet("backup", *["--partial"] * (not CONTROL), nodes[0].url(), f"{TMP}/backup")
print(status, "\n".join(line[:200] for line in said.splitlines()[-2:]))
status in (0, 3) or give_up("the backup failed")
saved = json.load(open(f"{TMP}/backup/manifest.json"))["keys"]
finish([f"the backup has {saved} of {len(seats)} keys, though every group has four of its five nodes"] * (saved < len(seats)))
