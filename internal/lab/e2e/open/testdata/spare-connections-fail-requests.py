#!/usr/bin/python3
"""With no fault, a quiet go-redis client with a warm pool fails nearly every request from its tenth second on.

go-redis opens its MinIdleConns at once, but logs in on each only when it first uses it. A node with credentials closes them after 10 s, which go-redis cannot see
through TLS. With PoolFIFO, each request then tries four dead connections and fails, and their replacements die in turn before the queue reaches them.
The client here has 100 spare connections to each node, and sends three requests a second. The 10 s are documented, but not that this client then fails.
With CONTROL=1, the pool has no spare connections. With AGAINST=valkey, the same client uses a Valkey with TLS and a password, and passes.
"""
from crowd_kit import *

Backend.build()
nodes = secure_cluster(3, groups=6)
target = tls_valkey(nodes[0]) if os.environ.get("AGAINST") == "valkey" else dict(addrs=[n.addr for n in nodes])
seconds, totals = Backend(**target, hosts=1, pool=200, idle=0 if CONTROL else 100, fifo=True, rate=3, seconds=30).wait(show=False)
failures(seconds[:9]) == 0 or give_up("requests failed from the start")
failed, sent = failures(seconds[10:]), sum(s["requests"][0] for s in seconds[10:])
finish([f"{failed} of {sent} requests failed after the tenth second, with {sorted({e for s in seconds for e in s['errors'] or ()})}"] * (failed > 0))
