#!/usr/bin/python3
"""B3800: a client has five short pipelines answered, and gives up a slow one that has written. Another caller then repeats a write of the short ones, at another node.
CONTROL=1 stops the first node instead, while its client waits."""
from forwarder_kit import *
nodes = cluster(3, groups=4)
c, slow = Conn(nodes[0].plain, 20), [("INCR", "sales")] + [("MGET", "a", "b")] * 10000
for _ in range(5):
    c.pipeline(("SET", "price", 1), ("SET", "price", 1)), time.sleep(.03)
c.send(*slow)
began = time.time()
CONTROL and nodes[0].signal(signal.SIGTERM)
for _ in slow:
    if c.read() and not CONTROL and time.time() > began + 2:
        break
else:
    CONTROL or give_up("the pipeline was too quick")
c.close(), time.sleep(.5)
said = Conn(nodes[1].plain).pipeline(("SET", "price", 1), ("GET", "seat"))[0]
finish([f"the honest write got {said}"] * (said != "OK"))
