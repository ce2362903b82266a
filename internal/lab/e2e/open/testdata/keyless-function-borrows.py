#!/usr/bin/python3
"""A function that declares no key cannot read or write one large collection, though the same code works with EVAL.

The manual says that FCALL runs a function as a script, and that a script which declares no keys runs in the slot of the first key that it uses.
FCALL runs in some other slot, and borrows the whole collection, which is over the limit for other groups. There is no fault.
With CONTROL=1 the calls declare the key.
"""
from lab import *

nodes = cluster(3, groups=6)
addresses, faults = {"the proxy": proxy(nodes), "a plain address": nodes[0].plain}, []
board = next(k for k in (f"{{board:{i}}}" for i in range(999)) if slot(k) > 15000)
bodies = {"best": f"return redis.call('zrevrange', '{board}', 0, 0)[1]", "score": f"return redis.call('zadd', '{board}', 7, 'p7')"}
c = Conn(nodes[0].plain)
c.do("FUNCTION", "LOAD", "#!lua name=board\n" + "".join(f"redis.register_function('{name}', function() {body} end)\n" for name, body in bodies.items())) == "board" or give_up("could not load")
for first in range(0, 40000, 2000):
    c.do("ZADD", board, *[w for i in range(first, first + 2000) for w in (i, f"p{i}")]) == 2000 or give_up("could not fill the set")
keys = [1, board] if CONTROL else [0]
for where, addr in addresses.items():
    for name, body in bodies.items():
        script, function = ask(addr, "EVAL", body, *keys), ask(addr, "FCALL", name, *keys)
        print(f"at {where}, {body}\n  EVAL:  {script!r}\n  FCALL: {function!r}")
        if isinstance(script, Error):
            give_up("EVAL failed too")
        if function != script:
            faults.append(f"at {where}, FCALL {name} got {str(function)[:70]!r} and not {script!r}")
finish(faults)
