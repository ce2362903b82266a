#!/usr/bin/python3
"""On a full node, a transaction or a script succeeds, but its message is dropped with no error.

The cluster is at its memory limit, where deletes and publishing go on. Through the proxy, workers drain a queue, each with MULTI, LPOP, PUBLISH, EXEC. The channel is in
another group, so the proxy passes each message on as a write of its own, with a token. Other clients publish on a channel of that group too, so its retry records pass
their share, and it answers OOM. The proxy ignores that error. Every EXEC succeeds, and the subscriber stays connected and gets nothing.

This breaks a promise: a message reaches every confirmed subscription unless its connection is closed (docs/publishing.md).
To refuse the transaction would be correct. In the control the cluster is not filled.
"""
from queues_kit import *

nodes = settled(cluster(3, memory="32MiB"))
addr = proxy(nodes)
c = Conn(addr)
channel = next(f"done{i}" for i in range(100) if leader(nodes, f"done{i}") is not leader(nodes, "jobs"))
c.do("RPUSH", "jobs", *range(1000))
refused = 0
for i in range(0 if CONTROL else 5000):
    refused = 0 if c.do("SET", f"filler{i}", "x" * 50000) == "OK" else refused + 1
    time.sleep(0.005 * bool(refused))
    if refused == 200:
        break
settled(nodes)
got = subscriber(addr, channel)


def chatter():
    other, end = Conn(addr), time.time() + (10 if CONTROL else 40)
    while time.time() < end and not isinstance(other.do("PUBLISH", f"{{{channel}}}:progress", "x"), Error):
        pass


for t in [background(chatter) for _ in range(16)]:
    t.join()
lone = c.do("PUBLISH", channel, "lone")
CONTROL or str(lone).startswith("OOM") or give_up(f"the retry records have not passed their share: a lone PUBLISH gets {lone!r}")
sent = [str(i) for i in range(100) if isinstance(reply := c.pipeline(["MULTI"], ["LPOP", "jobs"], ["PUBLISH", channel, i], ["EXEC"])[-1], list)
        and not isinstance(reply[1], Error)]
until(lambda: set(sent) <= set(got), 3)
if None in got:
    finish([], "the subscriber was closed, so it can tell")
lost = set(sent) - set(got)
finish([f"{len(lost)} of the {len(sent)} messages of successful transactions never arrived"] * bool(lost), f"all {len(sent)} messages arrived")
