#!/usr/bin/python3
"""In a numbered database at a plain address, a stall of 2 s now runs a resent write twice. Release 1.2.0 runs it once (the fix of B3029).

All settings are defaults. Eight clients have a timeout of 1.2 s, and resend on another connection of their pool, as a program does that wraps ioredis's
commandTimeout in a retry. They leave the first connection open, and never resend after an error. Two nodes of three pause for 2 s.
docs/clients.md says "The defaults suit timeouts from 1 s", and spec/fine-print.md adds "in a numbered database too".
With CONTROL=1, they use database 0.
"""
from forwarder_kit import *
nodes, db, said = cluster(3, groups=2), 0 if CONTROL else 1, {}
def client(key, first, second):
    try:
        said[key] = str(first.do("INCR", key))[:9]
    except TimeoutError:
        said[key] = "resent, and got " + str(second.do("INCR", key))[:9]
clients = [(f"sold:{i}", in_database(nodes[0].plain, db, 1.2), in_database(nodes[i % 3].plain, db)) for i in range(8)]
ask(nodes[0].plain, "GET", "warm")
stall = background(pause, [n.p for n in nodes[1:]], 2)
time.sleep(.05)
[t.join() for t in [background(client, *c) for c in clients] + [stall]]
time.sleep(3)
twice = [key for key, *_ in clients if in_database(nodes[0].plain, db).do("GET", key) == "2"]
print(collections.Counter(said.values()))
finish([f"{len(twice)} of 8 INCRs ran twice"] * bool(twice))
