#!/usr/bin/python3
"""A node in the minority of a channel's group keeps its subscribers, with no messages, if it is in the majority of another group.

Six nodes are cut three from three. With CONTROL=1, they are cut two from four.
"""
from queues_kit import *

nodes = settled(cluster(6, groups=6))
here, there = nodes[:3 - CONTROL], nodes[3 - CONTROL:]
heard = {f"c{i}": [subscriber(a, f"c{i}") for a in (here[0].addr, here[0].plain)] for i in range(6)}
cut(here, there)
time.sleep(3)
acknowledged = [c for c in heard if not isinstance(ask(there[0].plain, "PUBLISH", c, "sold"), Error)] or give_up("nothing was published")
time.sleep(20)
deaf = sum(got == [] for c in acknowledged for got in heard[c])
finish([f"{deaf} subscribers had no message after 20 s, and were still connected"] * bool(deaf))
