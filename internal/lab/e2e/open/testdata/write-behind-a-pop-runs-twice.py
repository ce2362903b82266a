#!/usr/bin/python3
"""A node is cut off from the others for 3.3 s. Clients of its plain address, in database 1, pipeline a short BLPOP and an INCR. They time out after 3.1 s, leave that connection
open, and resend at another node. No INCR may run twice. With CONTROL=1 a GET takes the place of the BLPOP."""
from lab import *
nodes = cluster(3, groups=3); twice = resent = 0
def connect(n): c = Conn(n.plain, 8); c.do("SELECT", 1); return c
for n, other in zip(nodes, nodes[1:]):
    def client(k, c, start):
        global resent
        both = ("GET", k + "l") if CONTROL else ("BLPOP", k + "l", .05), ("INCR", k)
        time.sleep(max(0, start - time.time())); c.socket.settimeout(3.1)
        try: c.pipeline(*both)
        except OSError: resent += 1; connect(other).pipeline(*both)
    keys = [f"{n.name}.{i}" for i in range(20)]; conns = [connect(n) for _ in keys]
    cut([n], [o for o in nodes if o is not n]); t0 = time.time()
    ts = [threading.Thread(target=client, args=(k, c, t0 + i * .03)) for i, (k, c) in enumerate(zip(keys, conns))]; [t.start() for t in ts]
    time.sleep(3.3); heal(); [t.join() for t in ts]; until(lambda: all(o.ready() for o in nodes), 10); time.sleep(3)
    twice += connect(other).do("MGET", *keys).count("2")
finish([f"{twice} of {resent} resent writes ran twice"] * bool(twice), f"{resent} writes were resent")
