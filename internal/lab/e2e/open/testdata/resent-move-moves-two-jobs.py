#!/usr/bin/python3
"""BLMOVE and BRPOPLPUSH find a job at once, at a plain address. The node is killed with the reply unsent, and the client resends at another.
One call must move one job. With CONTROL=1 they are LMOVE and RPOPLPUSH. HOW=proxy resends to one proxy after a stall of 1.1 s."""
from resend_kit import *
nodes = cluster(3, groups=4); kinds = {}
for i, (name, *rest) in enumerate([("BLMOVE", "LEFT", "RIGHT", 5), ("BRPOPLPUSH", 5)] * 2):
    a, b = "{q%d}waiting" % i, "{q%d}working" % i
    ask(nodes[1].plain, "RPUSH", a, 1, 2, 3)
    kinds[f"{name}{i}"] = [(name[1:], a, b, *rest[:-1]) if CONTROL else (name, a, b, *rest)], lambda at, b=b: ask(at, "LLEN", b)
ran = trial(os.environ.get("HOW", "kill"), nodes, kinds)
print(ran)
any(n for n, _ in ran.values()) or give_up("nothing ran")
finish([f"{k} moved two jobs" for k, (n, _) in ran.items() if n > 1])
