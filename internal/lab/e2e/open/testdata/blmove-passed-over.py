#!/usr/bin/python3
"""The oldest blocked client is passed over if it is a BLMOVE whose target lies in another group.

First, a BLMOVE blocks on a list, and then two BLPOPs do. A producer pipelines two pushes. Both items go to the younger clients, and the
BLMOVE times out. Second, a BLMOVE is the only waiter, and a later LPOP takes the item that was pushed for it.
The manual promises that blocked clients are served oldest first, and docs/queues.md adds "before any later command".
With CONTROL=1 the target has the list's tag.
"""
from across_kit import *

nodes = cluster(3)
(own, other, _), faults = tags(nodes), []
jobs, target, addr = own + ":jobs", (own if CONTROL else other) + ":taken", leader(nodes, own).addr
producer = Conn(addr)


def blocked(*command):
    c = Conn(addr)
    c.send(command)
    time.sleep(0.2)
    return c


waiters = [blocked("BLMOVE", jobs, target, "LEFT", "RIGHT", 2), blocked("BLPOP", jobs, 2), blocked("BLPOP", jobs, 2)]
must(producer.pipeline(["RPUSH", jobs, "1"], ["RPUSH", jobs, "2"]))
got = [w.read() for w in waiters]
print("the waiters got, oldest first:", got)
if got[0] != "1" and not isinstance(got[0], Error):
    faults.append(f"the oldest waiter got {got[0]}, and the younger ones {got[1:]}")

waiter = blocked("BLMOVE", jobs, target, "LEFT", "RIGHT", 2)
later, moved = must(producer.pipeline(["RPUSH", jobs, "3"], ["LPOP", jobs]))[1], waiter.read()
print("the waiter got", moved, "and the later LPOP", later)
if later is not None and not isinstance(moved, Error):
    faults.append("a later LPOP took the item from the waiter")
finish(faults)
