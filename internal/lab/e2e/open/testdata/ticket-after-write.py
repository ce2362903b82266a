#!/usr/bin/python3
"""Through the proxy, a ticket is broken by a write that came before it in its pipeline.

A lone client pipelines `EXPIRE cart 600`, `WATCHTICKET cart` and `GET cart`, and then sends a transaction with that ticket. Nobody else writes, yet EXEC gets null
every time, so the usual loop never ends. The write counts as if it came after the ticket, which breaks a promise.
With CONTROL=1 the same pipeline goes to the leader's cluster address.
"""
from across_kit import *

nodes = cluster(3)
addr, cart = proxy(nodes), tags(nodes)[0]
c, nulls = Conn(leader(nodes, cart).addr if CONTROL else addr), 0
must(c.do("SET", cart, 0))
for _ in range(20):
    _, ticket, items = must(c.pipeline(["EXPIRE", cart, 600], ["WATCHTICKET", cart], ["GET", cart]))
    nulls += c.pipeline(["WATCHSINCE", ticket, cart], ["MULTI"], ["SET", cart, int(items) + 1], ["EXEC"])[-1] is None
finish([f"{nulls} of 20 transactions got null, with no write after their tickets"] * (nulls > 3))
