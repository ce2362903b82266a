#!/usr/bin/python3
"""Workers that wait at a plain address use up all of the node's open files, though they are fewer than its maxclients.

The nodes may open 8,192 files, so each admits 5,120 clients, and keeps 1,024 files for itself. 4,400 idle workers send BLPOP to one node's plain address. Each wait takes
a second connection, to the leader, which no limit counts. The node can then accept nothing on any port, and cannot open its next log file, while a writer goes on.

This breaks a promise ("No client exhausts a node", docs/guarantees.md), and the reserve of files in docs/limits.md. To refuse some workers or their commands
would be correct. In the control the workers wait at the leader's cluster address.
"""
from queues_kit import *
import resource

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
with open(f"{TMP}/limited", "w") as wrapper:
    wrapper.write(f'#!/bin/sh\nulimit -n 8192\nexec "{TAPPET}" "$@"\n')
os.chmod(wrapper.name, 0o755)
nodes = settled(cluster(3, binary=wrapper.name))
node = nodes[0]
queue = next(f"jobs{i}" for i in range(100) if (leader(nodes, f"jobs{i}") is node) == CONTROL)
writer, keys = Conn(nodes[1].plain), [f"k{i}" for i in range(50)]
writer.pipeline(*[["SET", k, 1] for k in keys])
workers = []
try:
    while len(workers) < 4400:
        workers.append(Conn(node.addr if CONTROL else node.plain))
except ConnectionError as refusal:
    print(refusal)
for w in workers:
    w.send(["BLPOP", queue, 0])
time.sleep(3)
print(len(workers), "workers wait, and the node has", len(os.listdir(f"/proc/{node.p.pid}/fd")), "files open")
faults = ["the node does not answer /healthz"] * (node.http("/healthz")[0] != 200)
began, written = time.time(), 0
while time.time() - began < 25 and written < 2000 and node.alive():
    written += writer.do("SET", keys[written % 50], "x" * 100000) == "OK"
lines = [line for line in node.log().splitlines() if "too many open files" in line]
print(*[line for line in lines if "cannot accept" not in line][-3:], sep="\n")
faults += ["it ran out of open files"] * bool(lines)
faults += [f"it exited with status {node.p.poll()} after {written // 10} MB of writes"] * (not node.alive())
finish(faults, "the node kept the files that it needs")
