#!/usr/bin/python3
"""A key with a life of 2 s lives for over 10 s in a healthy cluster, though nobody changes its expiry.

Four clients keep running a script that counts in a borrowed key, and copies that to its first key. Each run adds the length of its loan to the
counter's life, so the counter's clock nearly stands still. The manual promises that a hold in a healthy group ends at most 1 s late.
With CONTROL=1 the script copies with GET and SET, so the key is borrowed just as much, and it expires on time.
"""
from across_kit import *

nodes = cluster(3)
addr, (a, b, _) = proxy(nodes), tags(nodes)
COPY = "redis.call('set', KEYS[1], redis.call('get', KEYS[2]))" if CONTROL else "redis.call('copy', KEYS[2], KEYS[1], 'replace')"
SCRIPT = f"if redis.call('exists', KEYS[2]) == 0 then return 0 end redis.call('incr', KEYS[2]) {COPY} return 1"
must(ask(addr, "SET", b + ":count", 0, "PX", 2000))
began, seen = time.time(), [0]


def count():
    c = Conn(addr)
    while (at := time.time() - began) < 10 and (reply := c.do("EVAL", SCRIPT, 2, a + ":copy", b + ":count")) != 0:
        seen.append(at * (reply == 1))


clients = [threading.Thread(target=count) for _ in range(4)]
for client in clients:
    client.start()
for client in clients:
    client.join()
print(f"the key was last seen after {max(seen):.1f} s, and its PTTL is now", ask(addr, "PTTL", b + ":count"))
finish([f"a key of 2 s lived for {max(seen):.0f} s or more"] * (max(seen) > 4))
