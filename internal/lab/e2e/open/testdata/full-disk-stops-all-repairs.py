#!/usr/bin/python3
"""Of eight nodes, one has a full disk and another dies. Six sound nodes are left, so every group of the dead one could get a sound
substitute. The first moves go to the full node and never end, and no other repair begins. The control leaves the disk alone."""
from lab import *

volume = f"{TMP}/volume"
sh(f"set -e; truncate -s 100M {volume}.img; mkfs.ext4 -q -m 0 {volume}.img; mkdir {volume}; mount -o loop {volume}.img {volume}")
atexit.register(run, "umount", "--lazy", volume)
join = "--join", "10.77.0.1:9001,10.77.0.2:9001"
nodes = found([Node(i, *join, dir=f"{volume}/n8" if i == 8 else None) for i in range(1, 9)])
asked, dead, full = nodes[0], nodes[6], nodes[7]
tappet("config", asked.url(), "replace-after", "2s")[0] == 0 or give_up("the setting was refused")

if not CONTROL:
    run("dd", "if=/dev/zero", f"of={volume}/filler", "bs=64k", "conv=fsync")
c = Conn(asked.plain)
for i in range(300):
    c.do("SET", f"k{i}", "v" * 10_000)


def unrepaired():
    """The rows of `tappet status` for the groups that still have the dead node."""
    return [row for row in tappet("status", asked.url())[1].splitlines() if re.match(rf"\d+ .*\b{dead.name}\b", row)]


before = len(unrepaired())
dead.stop()
began = time.time()
if until(lambda: time.sleep(1) or not unrepaired(), 35):
    finish([], f"all {before} groups were repaired in {time.time() - began:.0f} s")
print(tappet("status", asked.url())[1].split("\n\n")[-1])
rows = unrepaired()
idle = [row for row in rows if "->" not in row]
finish([f"after 35 s, {len(rows)} of {before} groups still have the dead node, and {len(idle)} of them have not begun to move"])
