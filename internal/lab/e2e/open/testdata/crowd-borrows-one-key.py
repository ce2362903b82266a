#!/usr/bin/python3
"""1,000 connections write one key across groups, each beside a key of its own. Most get UNCERTAIN, and /readyz fails although the groups take writes.
With CONTROL=1 there are 10."""
import collections, resource, selectors
from lab import *

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
nodes, crowd = cluster(3), selectors.DefaultSelector()
for i in range(10 if CONTROL else 1000):
    c = Conn(nodes[i % 3].plain)
    crowd.register(c.socket, selectors.EVENT_READ, (c, ["MSET", f"own{i}", 1, "hot", 1]))
for key in crowd.get_map().values():
    key.data[0].send(key.data[1])
end, replies, unready = time.time() + 10, collections.Counter(), []


def watch():
    while time.time() < end:
        unready.extend(said for status, said in (n.http("/readyz") for n in nodes) if status == 503)
        time.sleep(.2)


threading.Thread(target=watch, daemon=True).start()
while time.time() < end:
    for key, _ in crowd.select(1):
        c, request = key.data
        replies[c.read().split()[0]] += 1
        c.send(request)
print("the writes got", dict(replies))
finish([f"{replies['UNCERTAIN']} writes got UNCERTAIN with no fault"] * (replies["UNCERTAIN"] > 0) + [f"/readyz failed {len(unready)} times: {said}" for said in unready[:1]])
