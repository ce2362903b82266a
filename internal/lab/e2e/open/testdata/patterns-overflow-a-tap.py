#!/usr/bin/python3
"""With no fault, 4 MB of messages that fit ten patterns close those ten prompt readers, and one whose pattern fits nothing. CONTROL=1 has five patterns."""
from queues_kit import *

nodes = settled(cluster(3, groups=3))
addr, closed = proxy(nodes), []


def read(c, pattern):
    try:
        while True:
            c.read()
    except ConnectionError:
        closed.append(pattern)


CHANNEL = "timetable:north"
for pattern in ["unrelated*"] + [CHANNEL[:i + 1] + "*" for i in range(5 if CONTROL else 10)]:
    c = Conn(addr, 60)
    c.do("PSUBSCRIBE", pattern)
    background(read, c, pattern)
steady(*Conn(addr).pipeline(["MULTI"], *[["PUBLISH", CHANNEL, "x" * 10**6]] * 4, ["EXEC"]))
time.sleep(3)
finish([f"these subscribers were closed: {closed}"] * bool(closed))
