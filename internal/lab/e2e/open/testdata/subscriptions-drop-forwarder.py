#!/usr/bin/python3
"""Many subscriptions make a leader hang up on forwarders again and again, so other subscribers lose messages with no error.

Three clients, one at each node's plain address, subscribe to 70,000 patterns each, which is within the documented limit, and get their confirmations. A leader keeps
768 bytes for each in the pool of clients' buffers. When that is full it closes the largest connection, which is the one that carries all of a forwarder's messages.
The forwarder registers again, and is closed again. An ordinary subscriber at each address misses some of the messages of its one channel, and stays connected.

This breaks a promise: a message reaches every confirmed subscription "as long as no node fails and the channel's leader stays the same" (docs/publishing.md).
To refuse the subscriptions, or to close their clients, would be correct. In the control, each client has 10,000 patterns.
"""
from queues_kit import *

nodes = settled(cluster(3))
home = leader(nodes, "news")
readers, crowd = [subscriber(n.plain, "news") for n in nodes], [Conn(n.plain, 30) for n in nodes]
for c in crowd:
    try:
        for at in range(0, 10000 if CONTROL else 70000, 10000):
            c.send(["PSUBSCRIBE", *[f"user:{i}:*" for i in range(at, at + 10000)]])
            if any(isinstance(c.read(), Error) for _ in range(10000)):
                break
    except OSError:
        pass
publisher, sent = Conn(home.addr), []
for i in range(500):
    if not isinstance(publisher.do("PUBLISH", "news", i), Error):
        sent.append(str(i))
    time.sleep(0.02)
time.sleep(3)
print(len(sent), "messages were published")
if leader(nodes, "news") is not home or len(sent) < 100:
    give_up("the leader changed, or refused to publish")
print(*[line for line in home.log().splitlines() if "dropping" in line][-2:], sep="\n")
missed = [len(set(sent) - set(got)) for got in readers if None not in got]
finish([f"of {len(sent)} messages, the subscribers that are still connected missed {missed}"] * any(missed), "every message arrived")
