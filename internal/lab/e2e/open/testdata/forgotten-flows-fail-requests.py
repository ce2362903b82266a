#!/usr/bin/python3
"""Long after a firewall or a NAT has forgotten the proxy's connections, requests still fail, as each idle connection comes into use.

All packets of the connections that the proxy has open are dropped, as after a NAT gateway's failover. New connections work, and every node is well.
Fifteen seconds later, 40 clients each send a few writes and scripts. The proxy would replace a silent connection after 3 s, but gives up on a request
after 1.7 s, and it learns nothing about its other connections from one that is dead.
With CONTROL=1, the firewall answers those packets with a reset.
"""
from concurrent.futures import ThreadPoolExecutor
from lab import *

nodes = cluster(3)
p = proxy(nodes)
clients = [Conn(p) for _ in range(40)]


def writes(i):
    return [clients[i].do(*command) for k in range(6)
            for command in (["INCR", f"k{i}:{k}"], ["EVAL", f"return redis.call('incrby', KEYS[1], {k})", 1, f"k{i}:{k}"])]


def errors():
    with ThreadPoolExecutor(40) as pool:
        return [r.split()[0] for replies in pool.map(writes, range(40)) for r in replies if isinstance(r, Error)]


errors() and give_up("writes fail with no fault")
ports = ", ".join(w[2].rsplit(":", 1)[1] for w in map(str.split, sh("ss -Htn state established").splitlines()) if w[3].endswith(":7001"))
for n in nodes:
    sh(f"nsenter --net=/run/netns/h{n.i} nft 'add table ip cut; add chain ip cut in {{ type filter hook input priority 0; }}; "
       f"add rule ip cut in ip saddr 10.77.0.254 tcp sport {{ {ports} }} {'reject with tcp reset' if CONTROL else 'drop'}'")
time.sleep(15)
failed = errors()
all(n.ready() for n in nodes) or give_up("a node is not ready")
finish([f"{len(failed)} of 480 writes failed, with {set(failed)}"] * bool(failed))
