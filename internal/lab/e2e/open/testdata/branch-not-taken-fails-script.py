#!/usr/bin/python3
"""A script that reads one short undeclared key fails for ever, because of a key in a branch that it does not take.

The script returns a cached count if that is there, and otherwise counts a large hash. The count is there. But the first run goes on as if
that key were absent, so the home borrows the hash too, which is over the limit for other groups. There is no fault.
With CONTROL=1 the hash is small.
"""
from lab import *

nodes = cluster(3, groups=4)
ours, theirs = Conn(proxy(nodes)), Conn(valkey(), login=False)
home = next(k for k in (f"views:{i}" for i in range(999)) if slot(k) < 2000)
train = next(t for t in (f"train{i}" for i in range(9999)) if slot("count:" + t) > 12500 and slot("tickets:" + t) > 12500)
SCRIPT = """redis.call('incr', KEYS[1])
local count = redis.call('get', 'count:' .. ARGV[1])
if count then return count end
return redis.call('hlen', 'tickets:' .. ARGV[1])"""
replies = []
for c in ours, theirs:
    for first in range(0, 1000 if CONTROL else 40000, 1000):
        c.do("HSET", "tickets:" + train, *[w for i in range(first, first + 1000) for w in (i, "sold")]) == 1000 or give_up("could not fill the hash")
    c.do("SET", "count:" + train, "cached")
    replies.append([c.do("EVAL", SCRIPT, 1, home, train) for _ in range(5)])
print("Tappet:", set(replies[0]), "\nValkey:", set(replies[1]))
if set(replies[1]) != {"cached"}:
    give_up("Valkey gave another reply")
finish([f"the script reads only a key of 6 bytes in another group, and got {r!r}" for r in set(replies[0]) - {"cached"}])
