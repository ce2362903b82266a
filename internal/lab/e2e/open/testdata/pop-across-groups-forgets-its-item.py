#!/usr/bin/python3
"""A pop that takes an item of 6 kB from another group than its first key's cannot fetch that item again with its token.

The client drops its connection without reading the reply, and resends. It gets UNCERTAIN, and the item is gone.
docs/types.md says that a token remembers 4 MiB if the write removes data. With CONTROL=1, both lists share a slot.
"""
from lab import *

p = proxy(cluster(3))
item, faults = "j" * 6000, []
for name in "b", "c", "d":
    queue = "{a}" * CONTROL + name
    ask(p, "RPUSH", queue, item) == 1 or give_up("could not push")
    pop = ["ONCE", "a", token(), "LMPOP", 2, "a", queue, "LEFT"]
    first = Conn(p)
    first.send(pop)
    until(lambda: ask(p, "LLEN", queue) == 0, 5) or give_up("the pop did not run")
    first.close()
    if (again := ask(p, *pop)) != [queue, [item]]:
        faults.append(f"the item of {queue} is gone, and the resend got {again!r:.90}")
finish(faults)
