#!/usr/bin/python3
"""Trimming with `~` passes the limit on work if it has ACKED or DELREF, so a stream with a backlog refuses every such XADD.

A producer sends XADD ... ACKED MAXLEN ~ 1000, which in Redis 8 keeps what a group has yet to acknowledge. Its consumers are away, so a backlog grows. Once that is some
tens of thousands of entries, every XADD and XTRIM of that form gets "ERR this request would read or change too many elements". XTRIM ~ with DELREF fails likewise.

This breaks a promise and docs/queues.md: "XTRIM with ~ stays within" the limit on work. The control has a backlog of 2,000 entries.
"""
from queues_kit import *

nodes = cluster(3)
c, backlog = Conn(nodes[0].plain), 2000 if CONTROL else 50000
c.do("XGROUP", "CREATE", "jobs", "workers", "$", "MKSTREAM")
for _ in range(backlog // 1000):
    c.pipeline(*[["XADD", "jobs", "*", "job", "x"]] * 1000)
faults = []


def attempt(*words):
    reply = c.do(*words)
    steady(reply)
    print(*words, "->", repr(reply))
    if isinstance(reply, Error):
        faults.append(" ".join(map(str, words)) + " was refused")


attempt("XADD", "jobs", "ACKED", "MAXLEN", "~", 1000, "*", "job", "x")
attempt("XTRIM", "jobs", "MAXLEN", "~", 1000, "ACKED")
attempt("XTRIM", "jobs", "MAXLEN", "~", 1000, "LIMIT", 100, "ACKED")
for _ in range(3):
    c.do("XREADGROUP", "GROUP", "workers", "w", "COUNT", 4000, "STREAMS", "jobs", ">")
attempt("XTRIM", "jobs", "MAXLEN", "~", 1000, "DELREF")
finish(faults, "every rough trim stayed within the limit")
