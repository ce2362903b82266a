#!/usr/bin/python3
"""One disk of five has no inodes left, so its node can write its log but cannot save a new map. It goes on leading by its old one.

After idle groups have merged, a write across groups fails every time if its first key is at that node and another was in a merged group.
A node that is removed never leaves, either. That lasts as long as the disk is full, while /readyz answers 200 and `tappet status`
exits 0. No merge begins beside a full disk, so it is filled once the first has been ordered. With CONTROL=1 the disk is not filled.
"""
from operator_kit import order_merges, saved_map
from power_kit import *

disk = volume(1, 400, "mkfs.ext4 -q -m 0 -b 4096 -N 400")
nodes = found([Node(i, *JOIN, dir=f"{disk}/n" if i == 1 else None) for i in range(1, 6)], "--groups", 30)
time.sleep(3)
url, before = nodes[1].url(), tags_by_group(nodes[1])
order_merges(nodes[1:])
if not CONTROL:
    run("touch", *[f"{disk}/{i}" for i in range(1000)])
until(lambda: any(g.get("state") == "retired" for g in overview(nodes[1])["groups"]), 30) or give_up("the groups did not merge")
time.sleep(8)
CONTROL or saved_map(nodes[0]) != saved_map(nodes[1]) or give_up("the disk was filled too late")
after = tags_by_group(nodes[1])
home = next((tag for tag, led in after.values() if led == 1), after[1][0])
moved = [tag for g, (tag, _) in before.items() if g not in after]
moved or give_up("no group has gone")
replies = [ask(nodes[1].plain, "MSET", home, 1, tag, 1).split()[0] for tag in moved[:6]]
print("writes across groups got", replies, "; /readyz:", [n.http("/readyz")[0] for n in nodes], "; tappet status exits", tappet("status", url)[0])
status, said = tappet("node", "remove", url, "n5", timeout=25)
print("the removal of n5:", status, said.splitlines()[-1])
finish([f"{len(replies) - replies.count('OK')} of {len(replies)} writes across groups failed"] * (set(replies) != {"OK"}) + ["a healthy node could not be removed"] * (status == 124))
