#!/usr/bin/python3
"""In a rush at plain addresses, clients that time out after 1 s get well under 85% of the capacity, and are not back to normal 2 s after it.

Three nodes of one core have 6,000 TLS connections each, from 20 hosts. The load is 15,000 a second, 75,000 for 25 s, and 15,000 for 20 s.
The bug shows if over 1% of the requests still fail in five of the seconds from 5 s after the rush. With CONTROL=1 the clients wait for 10 s, which also shows the capacity.
It needs six cores, and takes a minute.
"""
from limits_kit import *
nodes = pinned_cluster(3, each=1, tls=True)
rush = Rush([n.plain for n in nodes], "-plain", *application_hosts(20), "-conns", 6000, "-timeout", "10s" if CONTROL else "1s", "-dial", "1s", "-wait", "200ms",
            "-phases", "15000:3,75000:25,15000:20", show=4)
rush.wait()
s = rush.seconds
len(s) >= 48 or give_up("the load failed")
print("answers a second in the rush:", sum(x["ok"] for x in s[4:28]) // 24)
bad = [i - 27 for i in range(32, 48) if sum(s[i].get(k, 0) for k in ("dialfail", "timeout", "unsent", "TRYAGAIN")) > 150]
CONTROL or any("timeout" in x for x in s) or give_up("nobody timed out")
finish([f"over 1% of requests failed in {len(bad)} seconds, up to {bad[-1]} s after the rush"] if len(bad) >= 5 else [])
