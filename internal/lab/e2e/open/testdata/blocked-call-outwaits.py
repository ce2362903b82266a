#!/usr/bin/python3
"""If a group loses its majority while a command is blocked, the proxy answers 10 s after the command's timeout, and not within 1.8 s of it.

A client sends `BLPOP jobs 1`, and two nodes of three are killed. The answer comes after 11 s. docs/guarantees.md says that the limits on time
count again from when a blocked command times out, and stock clients' own timeouts are shorter than this. It breaks a promise.

With CONTROL=1 no node is killed.
"""
from lab import *

nodes = cluster(3)
p = proxy(nodes)
pop, read = Conn(p, 30), Conn(p, 30)
began = time.time()
pop.send(["BLPOP", "jobs", 1])
read.send(["XREAD", "BLOCK", 1000, "STREAMS", "events", "$"])
time.sleep(0.3)
if not CONTROL:
    [n.stop() for n in nodes[:2]]
faults = []
for name, c in ("BLPOP", pop), ("XREAD", read):
    reply, took = c.read(), time.time() - began
    print(f"{name} got {reply!r} after {took:.1f} s")
    faults += [f"{name} with a timeout of 1 s was answered after {took:.1f} s"] * (took > 4)
finish(faults)
