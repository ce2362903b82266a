#!/usr/bin/python3
"""A node is started with --memory-bytes 64MiB and --log-bytes 2GiB, and a client keeps overwriting 200 values of 50 KB.

The help says only that --log-bytes is the log to keep before snapshots replace it. But the node also keeps that log in memory,
and does not let go of it when memory runs short. With 10 MB of data it comes to answer OOM to every write, and stays so.
This breaks a promise, by which writes get OOM at the memory limit, and not at a sixth of it. With CONTROL=1 --log-bytes has its default.
"""
from lab import *

node = Node(1, *([] if CONTROL else ["--log-bytes", "2GiB"]), memory="64MiB")
if not node.alive():
    finish([], "the node refuses these settings: " + node.log().strip())
found([node])
c, value = Conn(node.addr), b"x" * 50_000
for i in range(16_000):
    if not until(lambda: c.do("SET", f"page:{i % 200}", value) == "OK", 15):
        reply = c.do("SET", "seat", "held")
        reply.startswith("OOM") or give_up(reply)
        finish([f"after {i * len(value) >> 20} MiB of writes, a node with 10 MB of data has refused every write for 15 s: {reply}"])
finish([], "800 MB were written")
