#!/usr/bin/python3
"""After ten seconds of overload, plain addresses go on timing out at a load that they had just served in a few milliseconds.

Three nodes of one core each have 6,000 TLS connections each, with one request at a time. Their clients close and reconnect after a timeout of 1 s,
which the manual says suits the default patience, and never resend. The load is 15,000 requests a second, then 56,250 for 10 s, and then 15,000 again.
It does that twice, and looks at the 20 s that begin 8 s after each rush. RATE sets the usual load, which should be about half of the capacity.
With CONTROL=1 there is no rush. It needs eight cores, and takes 100 s.
"""
from limits_kit import *

RATE, E = int(os.environ.get("RATE", 15000)), os.environ.get
nodes = pinned_cluster(3, each=int(E("EACH", 1)), tls=True)
addrs = [n.addr for n in nodes] if E("DIRECT") else [n.plain for n in nodes]
rush = Rush(addrs, *["-plain"] * (not E("DIRECT")), *application_hosts(4), "-conns", 6000, "-timeout", "1s", "-dial", "1s",
            "-phases", f"{RATE}:6" + f",{RATE if CONTROL else RATE * 15 // 4}:10,{RATE}:28" * 2, show=5)
rush.wait()


def sums(seconds):
    return sum(s["ok"] for s in seconds) / (RATE * len(seconds)), sum(s.get("timeout", 0) + s.get("firsttimeout", 0) for s in seconds) // len(seconds)


(before, timeouts_before), (after, timeouts) = sums(rush.seconds[2:6]), min(sums(rush.seconds[24:44]), sums(rush.seconds[62:82]), key=lambda pair: -pair[1])
print(f"before the rush {before:.0%} was answered, with {timeouts_before} timeouts a second, and afterwards {after:.0%}, with {timeouts}")
before > .98 and not timeouts_before or give_up("the usual load is too much for this machine")
finish([f"from 8 to 28 s after the rush, {timeouts} requests a second still time out, and {after:.0%} are answered"] * (timeouts > 100))
