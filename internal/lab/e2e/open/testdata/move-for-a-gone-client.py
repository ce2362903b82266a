#!/usr/bin/python3
"""A BLMOVE across groups takes an item that was pushed after its client had closed the connection.

A worker sends BLMOVE from an empty queue to its own list, which is in another group, whose leader is paused for 0.4 s. A job wakes it,
but another client takes that job. The queue is empty, and the worker closes its connection. A new job is pushed 250 ms later. It must stay in the
queue, but it is moved to the list of the worker that has gone.

This breaks a promise and docs/queues.md ("Closing the connection ends the wait"). With CONTROL=1, no node is paused.
"""
from across_kit import *

nodes = cluster(3)
(home, other, _), faults = tags(nodes), []
for name, addr in ("a cluster address", nodes[0].addr), ("a plain address", nodes[0].plain), ("the proxy", proxy(nodes)):
    queue, mine = f"{home}:jobs:{name}", f"{other}:worker:{name}"
    worker, producer = Conn(addr), Conn(nodes[0].addr)
    CONTROL or nodes[1].signal(signal.SIGSTOP)
    worker.send(["BLMOVE", queue, mine, "LEFT", "RIGHT", 0])
    time.sleep(0.05)
    must(producer.do("RPUSH", queue, "earlier job"))
    time.sleep(0.05)
    must(producer.do("LPOP", queue))
    must(producer.do("LLEN", queue)) == 0 or give_up("the queue is not empty")
    worker.close()
    time.sleep(0.25)
    must(producer.do("RPUSH", queue, "job"))
    time.sleep(0.05)
    nodes[1].signal(signal.SIGCONT)
    time.sleep(1)
    left, moved = (must(ask(addr, "LRANGE", key, 0, -1)) for key in (queue, mine))
    print(f"at {name}, the queue has {left}, and the list of the worker that had gone has {moved}")
    faults += [f"at {name}, a job that was pushed 250 ms after the worker had gone was taken for it"] * (left != ["job"])
finish(faults)
