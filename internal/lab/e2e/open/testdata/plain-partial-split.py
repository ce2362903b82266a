#!/usr/bin/python3
"""In a partial split, a plain address on the majority's side refuses a part of the keys for as long as the split lasts, and still passes its health check.

Five nodes lose only the link between two of them. Every group keeps its leader and its majority, and the proxy serves every key. But each of those two
nodes' plain addresses cannot reach the other's groups, and does not go round. It answers PONG, so a load balancer keeps sending clients there.
This breaks a promise, by which the 5 s hold in partial splits and at a plain address. To fail PING would be right too.

With CONTROL=1 no link is cut.
"""
from lab import *

nodes = cluster(5)
p = proxy(nodes)
reads = [["GET", f"seat:{i}"] for i in range(200)]
Conn(nodes[0].plain).pipeline(*reads)
if not CONTROL:
    cut([nodes[0]], [nodes[1]])
began = time.time()
for moment in 6, 15, 30:
    time.sleep(max(0, began + moment - time.time()))
    failed = {addr: sum(isinstance(r, Error) for r in Conn(addr).pipeline(*reads)) for addr in (nodes[0].plain, nodes[2].plain, p)}
    ping = ask(nodes[0].plain, "PING")
    print(f"after {moment} s, so many of 200 reads fail: {failed}; at the first, PING gets {ping!r} and /readyz {nodes[0].http('/readyz')[0]}")
if failed[p]:
    give_up("the cluster itself does not serve")
finish([f"after 30 s, a plain address that answers PONG refuses {failed[nodes[0].plain]} of 200 keys"] * (ping == "PONG" and failed[nodes[0].plain] > 0))
