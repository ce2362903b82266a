#!/usr/bin/python3
"""Just after `tappet recover`, the cluster founds a split's new groups on the nodes that were given up, so they never have a majority.

A split waits for n5, which is down. Then n1, n2 and n3 are lost, n5 comes back, and the operator recovers the cluster. The plan leaves
the new groups out, as they have no voters yet and should move by themselves. But gossip still has the lost nodes' offers, so the
recovered group 0 makes those nodes three of each new group's five voters. `recover` exits 0. The split does not end, and the lost nodes
stay in the map, until the operator thinks of running `recover` a second time.

With CONTROL=1, the survivors are both restarted before the recovery, and so forget the offers.
"""
from operator_kit import *

nodes = new_cluster(range(1, 6))
lost, survivors = nodes[:3], nodes[3:]
write(nodes[0].plain, seats(1000))
kill(survivors[1])
tappet("split", "--groups", 25, nodes[0].url(), timeout=3)
kill(*lost)
if CONTROL:
    survivors[0].stop()
    survivors[0].start()
survivors[1].start()
time.sleep(2)
new = join(6, *survivors)

status, said = recover(survivors[0], "--accept-loss")
print("recover says:", said.splitlines()[-1])
status == 0 or give_up("the recovery failed")
faults = []
if not settled(survivors[0], 30):
    print(*tappet("status", new.addr)[1].splitlines()[-3:], sep="\n")
    faults.append("30 s after a recovery that reported success, the split's new groups have no majority")
    print("a second recovery gives", recover(survivors[0], "--accept-loss")[0], "and the cluster then settles:", settled(survivors[0], 20))
finish(faults)
