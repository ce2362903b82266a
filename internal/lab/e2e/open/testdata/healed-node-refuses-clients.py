#!/usr/bin/python3
"""After a cut heals, a node takes its groups back while it refuses their clients, because it still counts the connections that they closed during the cut.

Three nodes may open 2,048 files each, so each admits 1,024 clients. 640 clients on eight hosts have a connection each to one node, which is the share of the limit that the
brief's 40,000 are of 65,536. That node is cut off for 28 s. Each client sends a request, gives up after 1 s, and closes its connection. After the heal, each reconnects
and writes a key that the node led. The script fails if some still get "max number of clients reached" from the key's leader 8 s after the heal.
Either to drop dead connections in time, or not to lead while full, would pass. With CONTROL=1, the node is cut off only from its peers, so it sees the connections close.
"""
from crowd_kit import *

CUT = int(os.environ.get("CUT", 28))
nodes = secure_cluster(3, groups=6, binary=limited(2048))
node, others, sources = nodes[2], nodes[:2], [app(i) for i in range(8)]
admin = connect(node.addr, app(50), "admin")
key = next((f"k{i}" for i in range(200) if not isinstance(admin.do("EXISTS", f"k{i}"), Error)), None) or give_up("the node leads nothing")
conns = [connect(node.addr, sources[i % 8]) for i in range(640)]
cut([node], others)
CONTROL or vanish([node], *sources)
began = time.time()
for c in conns:
    c.send(("GET", key))
time.sleep(1)
for c in conns:
    c.close()
time.sleep(began + CUT - time.time())
mend()
healed, waiting, conns, refused_at, most = time.time(), list(range(640)), [], 0, 0
until(lambda: not isinstance(admin.do("EXISTS", key), Error), 7)  # Clients that came before it leads again would be served by another node.
print(f"{time.time() - healed:.1f} s after the heal: /readyz is {node.http('/readyz')[0]}, and the node counts {info(admin, 'connected_clients')} clients, of which one is alive")
while waiting and time.time() < healed + 60:
    left = []
    for i in waiting:
        reply = admin.do("EXISTS", key)
        addr = reply.split()[2] if isinstance(reply, Error) and reply.startswith("MOVED") else node.addr
        try:
            conns.append(connect(addr, sources[i % 8]))
            if conns[-1].do("SET", key, i) != "OK":
                conns.pop().close()
                left.append(i)
        except OSError as e:
            left.append(i)
            if "max number" in str(e):
                refused_at = time.time() - healed
    waiting, most = left, max(most, len(left))
    time.sleep(0.5)
not waiting or refused_at or give_up("some clients were not served, for another reason")
finish([f"{most} of 640 clients were refused by their key's leader, until {refused_at:.1f} s after a cut of {CUT} s had healed"] * (refused_at > 8))
