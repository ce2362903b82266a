#!/usr/bin/python3
"""A node's SCAN ends with cursor 0 and no error, although the node lost all its slots midway.

The cursor has 19 bits of a checksum of the node's ranges. For a cluster that was founded with 502 groups and split into 1,406, all the ranges
have the same checksum as none. (A search of over 450,000 such pairs found this one.) One node leads every group, a scan of it begins,
and `leader-zone` then moves the leaders away. The script takes a few minutes.

With CONTROL=1, the cluster is not split.
"""
from operator_kit import *

nodes = found([Node(i, "--join", SEEDS, "--zone", f"z{i}") for i in (1, 2, 3)], "--groups", 502)
CONTROL or tappet("split", "--groups", 1406, nodes[0].url(), timeout=300)[0] == 0 or give_up("the split failed")
sold, c = write(nodes[0].plain, seats(2000)), Conn(nodes[0].addr)


def lead_from(node):
    tappet("config", node.url(), "leader-zone", f"z{node.i}")
    until(lambda: {r[2][0] for r in c.do("CLUSTER", "SLOTS")} == {node.host}, 60) or give_up("the leaders did not move")
    time.sleep(1)


lead_from(nodes[0])
cursor, keys = c.do("SCAN", 0, "COUNT", 100)
lead_from(nodes[1])
while cursor != "0":
    if isinstance(page := c.do("SCAN", cursor, "COUNT", 100), Error):
        finish([], page)
    cursor, keys = page[0], keys + page[1]
finish([f"the scan ended with no error, and with {len(keys)} of {len(sold)} keys"] * (len(keys) < len(sold)))
