#!/usr/bin/python3
"""A transaction sees a borrowed key's expiry as later than it is, and so wrongly refuses to extend a hold.

A hold ends at the Unix time T. A transaction across three groups sends `PEXPIRETIME hold` and `PEXPIREAT hold T+100 GT`, while the third group's leader
is paused for 300 ms. It is told that the hold ends at about T+300, and the extension is refused. The hold still ends at T, which is before both.
No instant explains those replies, so a promise break. With CONTROL=1 no node is paused.
"""
from across_kit import *

nodes = cluster(3)
c, (a, b, slow), faults, told = Conn(proxy(nodes)), tags(nodes), [], 0
for _ in range(3):
    hold, end, third = b + ":hold", int(time.time() * 1000) + 60_000, leader(nodes, slow)
    must(c.do("SET", hold, "ann", "PXAT", end))
    if not CONTROL:
        third.signal(signal.SIGSTOP)
        threading.Timer(0.3, third.signal, [signal.SIGCONT]).start()
    reply = transact(c, ["INCR", a + ":n"], ["INCR", slow + ":n"], ["PEXPIRETIME", hold], ["PEXPIREAT", hold, end + 100, "GT"])
    if isinstance(reply, list):
        after, told = must(c.do("PEXPIRETIME", hold)) - end, told + 1
        print(f"the transaction saw T{reply[2] - end:+}, and its extension to T+100 got {reply[3]}; the hold now ends at T{after:+}")
        faults += [f"the hold ends at T{after:+} after an extension to T+100"] * (after < 95)
    time.sleep(2)
told or give_up("no transaction ran")
finish(faults)
