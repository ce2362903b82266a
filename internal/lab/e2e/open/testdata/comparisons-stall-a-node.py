#!/usr/bin/python3
"""Two requests that the limit on work lets through stop a node for most of a second or more, so that it is deposed.

KEYS counts 64 bytes of pattern matching as one step, though they take about eight times as long. And while a set has an uncommitted change, each draw of SRANDMEMBER
compares whole members, which is counted as if they were short. With CONTROL=1 the pattern and the member are short.
"""
from commands_kit import *

nodes, faults = cluster(3), []
c = Conn(proxy(nodes), 60)
c.do("SELECT", 1)
member = "x" * (10 if CONTROL else 1_000_000) + "1"  # Its place in the set matters.
c.pipeline(["SADD", "set", member, "a", "b"], *[["SET", "a" * 4090 + str(i), 1] for i in range(120)])
for name, commands in {
    "KEYS": [["KEYS", "*" + "a" * (1 if CONTROL else 254) + "b"]],
    "SRANDMEMBER": [["MULTI"], ["SREM", "set", member], ["SRANDMEMBER", "set", -60000], ["EXEC"]],
}.items():
    own = {leader(nodes, f"other{i}").addr: f"other{i}" for i in range(30)}
    readers = [(Conn(addr, 60), key) for addr, key in own.items()]
    c.send(*commands)
    time.sleep(0.15)
    began = time.time()
    for reader, key in readers:
        reader.do("GET", key)
    waited = time.time() - began
    print(f"{name}: {str([c.read() for _ in commands][-1])[:60]!r}; another client waited {waited:.2f} s")
    if waited > 0.45:
        faults.append(f"one {name} held up another client for {waited:.1f} s")
    time.sleep(8)
    until(lambda: all(n.ready() for n in nodes), 20)
finish(faults)
