#!/usr/bin/python3
"""After many holds have expired together under a feed, one MSET of those seats holds a node's loop for seconds, and causes elections.

30,000 holds of one slot, each with its own value, end at the same PEXPIREAT. Just afterwards a client marks 12,000 of the seats as free with one MSET, which is well within the limit on work.
For each key, the leader searches 32 pages for the key's party, and that work counts towards no limit. The MSET takes seconds, and every group that the node leads has an election.

This breaks a promise: slow requests cause no election, and a request is answered within 2 s. The control has no feed.
"""
from queues_kit import *

nodes = settled(cluster(3))
c, seats = Conn(leader(nodes, "{t}").addr, 60), [f"{{t}}:seat:{i}" for i in range(30000)]
for i in range(0, len(seats), 5000):
    steady(c.do("MSET", *[w for s in seats[i:i + 5000] for w in (s, "held:" + s)]))
if not CONTROL:
    steady(c.do("FEED", "{t}:feed", "PREFIX", "{t}:seat:"))
closing = int(time.time() * 1000) + 3000
steady(*c.pipeline(*[["PEXPIREAT", s, closing] for s in seats]))
before = leaders(nodes)
time.sleep(max(0, closing / 1000 - time.time() + 0.03))
began = time.time()
reply = c.do("MSET", *[w for s in seats[:12000] for w in (s, "free")])
took = time.time() - began
print("MSET:", repr(reply))
if took < 2:
    steady(reply)
finish([f"the request took {took:.1f} s, and the leaders of {len(set(before) - set(leaders(nodes)))} groups changed"] * (took > 2), f"it took {took:.2f} s")
