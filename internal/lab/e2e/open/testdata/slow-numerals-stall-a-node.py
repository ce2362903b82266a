#!/usr/bin/python3
"""One command with many very small numbers stops a node for seconds, so that it is deposed. The limit on work does not count them.

Go takes some 25 microseconds to parse a number such as 5e-324, and Call.float spends no steps on that. ZADD parses all of its scores
before it counts anything, and then parses them again. ZUNION's weights and SORT_RO's items are parsed in the same way, and those two only read.
With CONTROL=1 the number is 5e-24.
"""
from commands_kit import *

numeral = "5e-24" if CONTROL else "5e-324"
nodes, faults = cluster(3), []
for _ in range(5):
    ask(nodes[0].addr, "RPUSH", "{k}:list", *[numeral] * 10000)
for request in (
    ["ZADD", "{k}:z", *[word for i in range(60000) for word in (numeral, i)]],
    ["ZUNION", 60000, *["{k}:none"] * 60000, "WEIGHTS", *[numeral] * 60000],
    ["SORT_RO", "{k}:list", "LIMIT", 0, 1],
):
    print(request[0])
    _, _, waited, deposed = beside(nodes, request)
    if waited > 0.6:
        faults.append(f"one {request[0]} held up another client for {waited:.1f} s" + " and its node was deposed" * deposed)
finish(faults)
