#!/usr/bin/python3
"""With no fault, RESET drops a message that was acknowledged before it was sent. With CONTROL=1, the subscriber sends UNSUBSCRIBE first."""
from queues_kit import *
import lab

nodes = settled(cluster(3, groups=2))
publisher, listener, lost = Conn(leader(nodes, "news").addr), Conn(proxy(nodes)), 0
for i in range(3000):
    listener.do("SSUBSCRIBE", "news")
    publisher.do("SPUBLISH", "news", i) == 1 or give_up("the subscriber was not counted")
    listener.send(*[["SUNSUBSCRIBE"]] * CONTROL, ["RESET"])
    lost += ["smessage", "news", str(i)] not in list(iter(listener.read, "RESET"))
    listener.do("AUTH", lab.password) == "OK" or give_up("something followed the reply to RESET")
finish([f"{lost} of 3000 acknowledged messages never reached a subscription whose connection stayed open"] * bool(lost))
