#!/usr/bin/python3
"""A node is moved by copying its directory, as docs/nodes.md describes, and catches up. Later it loses its log files, and
catches up again. The cluster is whole. Then all three machines reboot, with their disks intact.

The node now takes its own directory for a copy, so no group serves. This breaks a promise: after reboots, three of three nodes
serve unaided. With CONTROL=1 the node is not moved first.
"""
from lab import *

nodes = cluster(3)
moved = nodes[2]


def settle():
    until(lambda: all(n.ready() for n in nodes) and all(n.http("/ok-to-stop")[0] == 200 for n in nodes), 30) or give_up("the node did not catch up")
    time.sleep(1)


for i in range(3000):
    ask(nodes[0].plain, "SET", "seat", i)
if not CONTROL:
    moved.stop(signal.SIGTERM)
    shutil.copytree(moved.dir, moved.dir + ".new")
    shutil.rmtree(moved.dir)
    moved.dir += ".new"
    moved.start()
    settle()
moved.stop(signal.SIGTERM)
sh(f"rm {moved.dir}/store/*.log")
moved.start()
settle()

for n in nodes:
    n.stop()
    n.forget_boot()
for n in nodes:
    n.start()
if until(lambda: ask(nodes[0].plain, "SET", "seat", "sold") == "OK", 20):
    finish([])
finish(["nothing is served 20 s after the reboot: " + [line for line in moved.log().splitlines() if "waiting" in line][-1][:300]])
