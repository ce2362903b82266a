#!/usr/bin/python3
"""One node's ext4 turns read-only, as it does after a failed write to its journal, while a client stores values of 300 KB.

The node takes "read-only file system" for a full disk, says that it will go on "once there is room", and retries for ever.
It answers /healthz with 200 and goes on gossiping. So no supervisor acts, and replace-after (here 5 s) never gives its groups
to the spare node: they stay a voter short. This breaks a promise, by which only a full disk is waited out, and a failed one ends the node.
With CONTROL=1 the values are small. The same error then meets an asynchronous write, and the node exits and is replaced.
"""
from core_kit import *

disk = volume("disk", 400)
nodes = found([Node(i, *JOIN) for i in range(1, 6)] + [Node(6, *JOIN, dir=f"{disk}/n6")], "--groups", 6)
sick, value = nodes[5], "x" * (10 if CONTROL else 300_000)
tappet("config", nodes[0].url(), "replace-after", "5s")
time.sleep(3)
key = next(key for key in map(str, range(200)) if leader(nodes, key) is sick)
ask(nodes[0].plain, "SET", key, value) == "OK" or give_up("the first write failed")

sh(f"mount -o remount,abort {disk}")
end = time.time() + 25
while time.time() < end:
    ask(nodes[0].plain, "SET", key, value)
    time.sleep(0.5)
print(sick.log().splitlines()[-1], *tappet("status", nodes[0].url())[1].splitlines()[-5:], sep="\n")
if not sick.alive():
    finish([], f"the node exited with status {sick.p.returncode}")
finish([f"25 s after its file system failed, the node still runs, and /healthz says {sick.http('/healthz')[0]}"])
