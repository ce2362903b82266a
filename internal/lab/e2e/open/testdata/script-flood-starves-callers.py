#!/usr/bin/python3
"""Forty clients of a proxy flood it with a script that is slow for their arguments. Another client's quick calls of the same script run out of time.
With CONTROL=1 the flood calls a script of another name."""
import collections, contextlib
from lab import *

at, script = proxy(cluster(3)), "local n = 0 for i = 1, tonumber(ARGV[1]) do n = n + i end return redis.call('incr', KEYS[1])"
end, replies = time.time() + 12, collections.Counter()


def flood():
    c = Conn(at, 60)
    with contextlib.suppress(OSError):  # The cluster may end first.
        while time.time() < end:
            c.pipeline(*[["EVAL", script + " " * CONTROL, 1, "{a}flood", 1_000_000]] * 20)


for _ in range(40):
    threading.Thread(target=flood, daemon=True).start()
c = Conn(at, 60)
while time.time() < end:
    reply = c.do("EVAL", script, 1, "{a}quick", 1)
    replies[reply.split()[0] if isinstance(reply, Error) else "OK"] += 1
print("the quick calls got", dict(replies))
finish([f"{n} quick calls got {reply}" for reply, n in replies.items() if reply != "OK"])
