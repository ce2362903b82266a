#!/usr/bin/python3
"""A leader that wakes from a short pause confirms an UNSUBSCRIBE without the message that its successor has acknowledged.

With CONTROL=1, the subscriber asks only 1 s after the pause.
"""
from queues_kit import *

nodes = settled(cluster(3, groups=2))
address, lost = proxy(nodes), 0
for round in range(6):
    channel = f"news{round}"
    old = leader(nodes, channel)
    others = [Conn(n.addr) for n in nodes if n is not old]
    where = [address, old.plain, old.addr][round % 3]
    listener = Conn(where)
    listener.do("SSUBSCRIBE", channel)
    time.sleep(0.2)
    old.signal(signal.SIGSTOP)
    end = time.time() + 15
    while isinstance(others[0].do("SPUBLISH", channel, "sold"), Error):  # Only an acknowledged message counts.
        time.time() < end or give_up("no leader")
        others.reverse()
    if CONTROL:
        old.signal(signal.SIGCONT)
        time.sleep(1)
    listener.send(["SUNSUBSCRIBE", channel])
    old.signal(signal.SIGCONT)
    heard = []
    try:
        while "sunsubscribe" not in heard:
            heard.append(listener.read()[0])
        time.sleep(2)
        heard.append(listener.do("PING"))
    except ConnectionError:
        heard.append("closed")
    print(where, heard)
    lost += heard == ["sunsubscribe", "PONG"]
    settled(nodes)
finish([f"{lost} of 6 acknowledged messages never reached a subscription whose connection stayed open"] * bool(lost))
