#!/usr/bin/python3
"""A node's own firewall drops its packets to a client for 1.5 s, as `iptables -A OUTPUT -j DROP` does. The client's INCR has run. It times out after 1.1 s, closes, and resends at
another node, or at the same one after the cut. No INCR may run twice. With CONTROL=1 the same packets are dropped at the client's end instead."""
from lab import *
nodes = cluster(3, groups=3); a, b = nodes[:2]; keys = [f"k{i}" for i in range(10)]
conns = [Conn(a.plain, 1.1) for _ in keys]; [c.do("INCR", "warm" + k) for c, k in zip(conns, keys)]; time.sleep(1)
if CONTROL: sh(f"nft 'add table ip cut; add chain ip cut in {{ type filter hook input priority 0; }}; add rule ip cut in ip saddr {a.host} drop'")
else: sh("nsenter --net=/run/netns/h1 nft 'add table ip cut; add chain ip cut out { type filter hook output priority 0; }; add rule ip cut out ip daddr 10.77.0.254 drop'")
said = {}
def client(c, k, to):
    try: c.do("INCR", k)
    except OSError: c.close(); said[k] = Conn(to.plain).do("INCR", k)
ts = [threading.Thread(target=client, args=(c, k, nodes[i % 2])) for i, (c, k) in enumerate(zip(conns, keys))]; [t.start() for t in ts]
time.sleep(1.5); heal(); sh("nft flush ruleset"); [t.join() for t in ts]
said or give_up("no client timed out"); ran = ask(b.plain, "MGET", *keys)
finish([f"{ran[i::2].count('2')} of 5 ran twice at {where}" for i, where in enumerate(["the same node", "another node"]) if "2" in ran[i::2]], f"{len(said)} writes were resent")
