#!/usr/bin/python3
"""One subscriber's patterns make every PUBLISH in the cluster fail, together with the transactions that contain one.

One connection subscribes to 5,000 long patterns that begin with a wildcard, which needs no right to write and is far within its limit. Every leader then charges each message the worst
case of matching them all, which passes the limit on work. So a sale that publishes in its transaction gets ERR, for as long as that connection stays.

This breaks a promise: a greedy connection is slowed or refused while others are served. docs/publishing.md only advises keeping such patterns few.
To refuse the patterns would be correct. In the control the patterns begin with a letter.
"""
from queues_kit import *

nodes = settled(cluster(3))
greedy, c = Conn(nodes[0].plain), Conn(nodes[1].plain)
greedy.send(["PSUBSCRIBE", *[("u" if CONTROL else "*") + f"{i}:".ljust(255, "x") for i in range(5000)]])
try:
    any(isinstance(greedy.read(), Error) for _ in range(5000))
except OSError:
    pass
replies = [c.pipeline(["MULTI"], ["SET", f"seat:{i}", "sold"], ["PUBLISH", f"booking-{token()}", "sold"], ["EXEC"])[-1] for i in range(20)]
steady(*replies)
errors = [r for r in replies if isinstance(r, Error)]
finish([f"{len(errors)} of 20 sales were refused with: {errors[0]}"] if errors else [], "every sale was made and published")
