#!/usr/bin/python3
"""A client that is blocked at a plain address is never told that its node is in a minority, and waits there while its queue has work.

A worker waits in `BLPOP jobs 0` at a node's plain address, and that node is cut off. The address answers CLUSTERDOWN to PING and to new commands, but the
wait goes on for as long as the split lasts. The majority takes a job meanwhile. A cluster address ends the same wait with an error, so that its client goes elsewhere.

With CONTROL=1 the worker waits at the same node's cluster address.
"""
from lab import *

nodes = cluster(3)
time.sleep(3)  # The leaders of a new cluster may still move.
lone = leader(nodes, "jobs")
rest = [n for n in nodes if n is not lone]
worker = Conn(lone.addr if CONTROL else lone.plain, 45)
worker.send(["BLPOP", "jobs", 0])
time.sleep(0.5)
cut([lone], rest)
until(lambda: ask(rest[0].plain, "RPUSH", "jobs", "job") == 1, 10) or give_up("the majority does not serve")
try:
    print("the worker got", repr(worker.read()))
    finish([])
except TimeoutError:
    finish([f"the worker has no answer after 45 s, though PING there gets {ask(lone.plain, 'PING')!r}"])
