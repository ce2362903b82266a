#!/usr/bin/python3
"""A node panics at every start if it has heard of a split that the map made by `tappet recover` lacks.

Ten nodes make two cells. The network splits, with three nodes of group 0's cell on the far side, and one node of the other cell.
A split of the groups is ordered there, and the three then fail for good. The operator recovers the near side, whose map has the old
number of groups. When the network heals, the fourth node, which was not given up, gets that map and panics, and it does so again
whenever it is started.

With CONTROL=1, no split is ordered.
"""
from operator_kit import *

nodes = new_cluster(range(1, 11))
first, second = cells(nodes)
lost, bystander, near = first[:3], second[4], second[:4] + first[3:]
cut(lost + [bystander], near)
deafen(bystander, "10.77.0.254")  # The operator is on the near side.
time.sleep(3)
if not CONTROL:
    tappet("split", "--groups", 50, lost[0].url(), timeout=4)
    len(saved_map(bystander)["groups"]) == 51 or give_up("the split was not ordered")
kill(*lost)

status, said = recover(near[0], "--accept-loss")
if status != 0 and "--give-up" in said:
    status, said = recover(near[0], "--accept-loss", "--give-up", bystander.name)
status == 0 or give_up("the recovery failed: " + said)
heal()
for _ in range(2):
    if until(lambda: not bystander.alive(), 10):
        bystander.start()
until(lambda: not bystander.alive(), 3)
crashes = re.findall(r"panic: .*?\.go:\d+", bystander.log(), re.S)
print(*crashes[:1], f"{bystander.name} has the exit status {bystander.p.poll()}, and last logged:", bystander.log().splitlines()[-1])
finish([f"{bystander.name} panicked {len(crashes)} times in 3 lives"] if crashes else [])
