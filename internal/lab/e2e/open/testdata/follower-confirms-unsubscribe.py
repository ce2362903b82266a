#!/usr/bin/python3
"""A proxy that gets its messages from a follower confirms an UNSUBSCRIBE without those that the leader has just acknowledged.

With CONTROL=1, the subscriber waits for 0.3 s before it leaves.
"""
from queues_kit import *

nodes = settled(cluster(3, groups=2))
address, lost = proxy(nodes), 0
boss = leader(nodes, "news")
publisher = Conn(next(n for n in nodes if n is not boss).plain)
witness = subscriber(address, "news")
listeners = [Conn(address) for _ in range(20)]
for c in listeners:
    c.do("SUBSCRIBE", "news")
time.sleep(0.5)
deafen(boss, "10.77.0.254")
time.sleep(5)
for i, c in enumerate(listeners):
    steady(publisher.do("PUBLISH", "news", f"m{i}"))
    time.sleep(0.3 * CONTROL)
    heard = []
    try:
        c.send(["UNSUBSCRIBE", "news"])
        while 0 not in heard:
            heard.append(c.read()[-1])
        time.sleep(0.2)
        lost += f"m{i}" not in heard and c.do("PING") == "PONG"
    except ConnectionError:
        pass
print("a subscriber that stayed got", witness)
finish([f"{lost} of 20 acknowledged messages never reached a subscription whose connection stayed open"] * bool(lost))
