#!/usr/bin/python3
"""SORT refuses a pattern with its own key's tag if the transaction's first key is in another slot.

`SORT {t}:ids BY {t}:price:* STORE {t}:sorted` works by itself. After a command on another slot in the same transaction, it gets
"BY option of SORT denied", while the rest of the transaction commits. docs/types.md says that SORT follows patterns with its key's tag,
and the manual lets a transaction have keys in any slots. With CONTROL=1 the first key has the same tag.
"""
from across_kit import *

nodes = cluster(3)
c, (home, t, _) = Conn(proxy(nodes)), tags(nodes)
must(c.pipeline(["RPUSH", t + ":ids", 1, 2], ["MSET", t + ":price:1", 50, t + ":price:2", 30]))
reply = transact(c, ["INCR", (t if CONTROL else home) + ":version"], ["SORT", t + ":ids", "BY", t + ":price:*", "STORE", t + ":sorted"])
print("EXEC got", reply)
ran = isinstance(reply, list)  # To refuse the whole transaction would be clear enough.
finish(["the transaction committed without its SORT"] * (ran and c.do("LRANGE", t + ":sorted", 0, -1) != ["2", "1"]))
