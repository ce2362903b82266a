#!/usr/bin/python3
"""A script publishes at the proxy while that cannot reach the channel's leader. After its reply, the publisher goes on at a node.
With CONTROL=1 it publishes nothing more."""
from lab import *
import lab
_run = lab.run; lab.run = lambda *w, **o: (0, "") if "--help" in w else _run(*w, **o)  # No plain addresses, so no way round.
nodes = cluster(3); p = proxy(nodes); time.sleep(3)
far = leader(nodes, "news"); key = next(k for k in map(str, range(99)) if leader(nodes, k) is not far)
near = leader(nodes, key); sub = Conn(near.addr, 6); sub.do("SUBSCRIBE", "news"); other = Conn(near.addr)
c = Conn(p); script = ["EVAL", "redis.call('INCR', KEYS[1]) redis.call('PUBLISH', 'news', ARGV[1]) return 1", 1, key]
c.do(*script, "zero")
deafen(far, "10.77.0.254"); print(c.do(*script, "first"))
print(CONTROL or other.do("PUBLISH", "news", "second")); time.sleep(3); heal()
heard = []
try:
    while True: heard.append(sub.read()[2])
except OSError as e: heard.append(type(e).__name__)
print(heard); finish(["out of order"] * (heard[1:3] == ["second", "first"]) + ["lost"] * (CONTROL and "first" not in heard))
