#!/usr/bin/python3
"""A healthy, idle cluster of 200 groups cannot be backed up from 250 ms away, if it has ever had one write across slots.

Every try to hush and freeze all groups runs out of time, because each step takes a new connection and only 32 run at once. The command
fails after some 100 s. Its tries also hold up writes across groups, for longer than the 5 s of a promise, though nothing has failed.
With CONTROL=1 the command runs 5 ms away. The script takes two minutes.
"""
from power_kit import *

nodes = [Node(i, *JOIN) for i in (1, 2, 3)]
lengthen_links(nodes)
found(nodes, "--groups", os.environ.get("GROUPS_", 200))
time.sleep(3)
tags, c = tags_by_group(nodes[0]), Conn(nodes[0].plain)
journey = "MSET", tags[1][0], 1, tags[2][0], 1
c.do(*journey) == "OK" or give_up("a write failed")
distance(nodes, [SCRIPT], .005 if CONTROL else float(os.environ.get("ROUND_TRIP", .25)))
served, counts, going = [time.time()], collections.Counter(), True


def write():
    while going:
        reply = c.do(*journey).split()[0]
        counts[reply] += 1
        served.extend([time.time()] * (reply == "OK"))
        time.sleep(.1)


writer, began = background(write), time.time()
status, said = tappet("backup", nodes[0].url(), f"{TMP}/backup", timeout=300)
going = False
writer.join()
gap = max(b - a for a, b in zip(served, served[1:] + [time.time()]))
print(f"after {time.time() - began:.0f} s the backup exited {status}: {said[-250:]}\nwrites across groups got {dict(counts)}, and none was served for {gap:.1f} s")
finish(["the backup of a healthy cluster failed"] * (status != 0) + [f"it stopped writes across groups for {gap:.1f} s"] * (gap > 5))
