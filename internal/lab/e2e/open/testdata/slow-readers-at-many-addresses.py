#!/usr/bin/python3
"""One user asks for large replies from 30 addresses, at both addresses of a node, and does not read them. Another user's GET of 1 MB is refused.
With CONTROL=1, the slow readers ask for nothing."""
from guards_kit import *

node, = secure_cluster(1, groups=1)
others, conns, refused = [login(node.addr, "app"), login(node.plain, "app")], [], []
others[0].do("SET", "big", "x" * 1000000) == "OK" or give_up("could not write")
connect = socket.create_connection
for host in range(100, 130):
    run("ip", "addr", "replace", f"10.77.0.{host}/32", "dev", "lo")
    socket.create_connection = lambda to, timeout: connect(to, timeout, (f"10.77.0.{host}", 0))
    for addr in [node.addr, node.plain]:
        conns.append(c := login(addr, "reader"))
        c.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 14)
        c.send(*[["GETRANGE", "big", 0, 199999]] * (0 if CONTROL else 80))
        time.sleep(0.03)
    refused += [reply for c in others if isinstance(reply := c.do("GET", "big"), Error)]
finish([f"{len(refused)} of the other user's 60 reads got {reply}" for reply in refused[:1]])
