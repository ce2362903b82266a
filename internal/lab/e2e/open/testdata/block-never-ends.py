#!/usr/bin/python3
"""A blocked read does not time out while its stream keeps being borrowed.

Eight clients keep renewing a room's expiry, each in a transaction whose first key is in another group. A reader sends `XREAD BLOCK 500` for the room's
stream, which gets no new entry. Its null does not come for as long as the others go on. a promise have it answered within 2 s of its timeout.
With CONTROL=1 the first keys have the room's tag.
"""
from across_kit import *

nodes = cluster(3)
addr, (home, t, _) = proxy(nodes), tags(nodes)
room, end = t + ":room", time.time() + 8
must(Conn(addr).pipeline(["XADD", room, "*", "said", "hello"], ["EXPIRE", room, 600]))


def renew(i):
    c = Conn(addr)
    while time.time() < end:
        transact(c, ["INCR", f"{t if CONTROL else home}:seen:{i}"], ["EXPIRE", room, 600])


clients = [threading.Thread(target=renew, args=[i], daemon=True) for i in range(8)]
for client in clients:
    client.start()
time.sleep(0.5)
began = time.time()
reply = Conn(leader(nodes, t).addr, 20).do("XREAD", "BLOCK", 500, "STREAMS", room, "$")
took, end = time.time() - began, 0
for client in clients:
    client.join()
print(f"XREAD BLOCK 500 got {reply} after {took:.1f} s")
finish([f"a timeout of 0.5 s took {took:.1f} s"] * (took > 2.5))
