#!/usr/bin/python3
"""After `tappet recover`, old gossip of the lost nodes makes the recovered groups look stopped for good, and no backup can be taken.

Ten nodes make two cells. The network splits, and three nodes of one cell are on the far side, with one node of the other cell.
The three are restarted a few times, and are then powered off. The operator recovers their groups, and all is well. When the network
heals, the fourth node passes on the lost nodes' last reports, which claim those groups in higher terms than the recovery chose.
From then on every node believes that a removed node leads them. They still serve, but `tappet status` exits 1, their nodes fail
/readyz, `tappet backup` fails, and `backup --partial` leaves them out.

With CONTROL=1, the fourth node is restarted before the network heals, and so forgets the reports.
"""
from operator_kit import *

nodes = new_cluster(range(1, 11))
sold = write(nodes[0].plain, seats(1000))
first, second = cells(nodes)
lost, bystander, near = second[:3], first[4], first[:4] + second[3:]
cut(lost + [bystander], near)
deafen(bystander, "10.77.0.254")  # The operator is on the near side.
for _ in range(3):
    kill(*lost)
    for n in lost:
        n.start()
    time.sleep(4)
kill(*lost)

status, said = recover(near[0], "--accept-loss")
status == 0 or give_up("the recovery failed: " + said)
until(lambda: all(n.ready() for n in near), 40) or give_up("the recovered cluster did not become ready")
print("after the recovery, a backup exits", tappet("backup", near[0].url(), f"{TMP}/first")[0])

if CONTROL:
    bystander.stop()
    bystander.start()
heal()
time.sleep(10)
faults = []
status, said = tappet("backup", near[0].url(), f"{TMP}/second")
print(f"10 s after the network has healed, a backup exits {status}: {said.splitlines()[-1]}")
if status != 0:
    faults.append("no backup can be taken")
write(near[0].plain, sold)
print("every group takes writes")
if tappet("status", near[0].addr)[0] != 0:
    faults.append("tappet status exits 1")
if unready := [n for n in near if not n.ready()]:
    faults.append(f"{len(unready)} nodes fail /readyz ({unready[0].http('/readyz')[1]})")
finish(faults)
