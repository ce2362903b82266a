#!/usr/bin/python3
"""A subscriber that unsubscribes just after a failover is told "unsubscribe" without the messages that were acknowledged before it asked, and is not closed."""
from lab import *

nodes, lost = cluster(3), []
address = proxy(nodes)
for round in range(4):
    channel = f"news{round}"
    old = leader(nodes, channel)
    others = [Conn(n.addr) for n in nodes if n is not old or CONTROL]
    subscriber = Conn(address)
    subscriber.do("SSUBSCRIBE", channel)
    if not CONTROL:
        old.stop()
    end, reply = time.time() + 15, Error()
    while isinstance(reply, Error):  # Only an acknowledged message counts.
        time.time() < end or give_up("no leader")
        others.append(others.pop(0))
        reply = others[0].do("SPUBLISH", channel, "sold")
    subscriber.send(["SUNSUBSCRIBE", channel])
    heard = []
    try:
        while "sunsubscribe" not in heard:
            heard.append(subscriber.read()[0])
        time.sleep(2)
        heard.append(subscriber.do("PING"))
    except ConnectionError:
        heard.append("closed")
    print(f"SPUBLISH said {reply}, and then the subscriber heard", heard)
    if "smessage" not in heard and "closed" not in heard:
        finish(["an acknowledged message never reached a confirmed subscription, whose connection stayed open"])
    if not CONTROL:
        old.start()
        until(lambda: all(n.ready() for n in nodes), 20)
finish([])
