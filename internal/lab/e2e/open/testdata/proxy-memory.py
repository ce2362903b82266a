#!/usr/bin/python3
"""Clients that ask for large replies and do not read them make a proxy hold well over a gigabyte.

The manual says that the forwarder applies a node's limits to its clients. A node keeps its clients' buffers within 512 MiB. But a
proxy reads a whole reply on each of its dozens of connections to each leader before it asks for room, and sets no limit for Go's collector.
Here 400 connections from 40 addresses each ask three times for 8 MB. The script allows the proxy a whole GiB.
With CONTROL=1, the replies have 80 KB.
"""
from guards_kit import *
import lab

nodes = cluster(3, groups=3, memory="64MiB")
addr, process, keys, conns = proxy(nodes), started[-1], ["a", "b", "c"], []
for key in keys:
    ask(addr, "SET", key, "x" * (10000 if CONTROL else 1000000)) == "OK" or give_up("could not write")
for i in range(400):
    c = Conn.__new__(Conn)
    c.socket = socket.socket()
    c.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 14)
    c.socket.bind((f"127.0.1.{i % 40 + 1}", 0))
    c.socket.connect(("127.0.0.1", 6379))
    c.file = c.socket.makefile("rb")
    c.do("AUTH", lab.password)
    conns.append(c)
for _ in range(3):
    for i, c in enumerate(conns):
        script = f"local v = redis.call('get', KEYS[1]) return {{v, v, v, v, v, v, v, v, {i}}}"
        try:
            c.send(["MGET"] + [keys[i % 3]] * 8 if i % 2 else ["EVAL", script, 1, keys[i % 3]])
        except OSError:
            pass
    time.sleep(2)
process.poll() is None or finish(["the proxy died"])
said = f"the proxy has held {peak_mib(process)} MiB"
finish([said] * (peak_mib(process) > 1024), said)
