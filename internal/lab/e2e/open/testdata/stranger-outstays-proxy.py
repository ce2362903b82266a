#!/usr/bin/python3
"""One stranger's 4 KiB of wrong passwords keep its connection at a proxy open for minutes, and keep the proxy from exiting.

One node of three is paused, so the proxy needs over a second to learn that a password is wrong. It asks about each AUTH that it has read, and
looks neither at the connection's deadline nor at whether it is stopping. This breaks a promise: a connection that spends 10 s without logging in is closed.
With CONTROL=1, the stranger sends one wrong password.
"""
from guards_kit import *

nodes = secure_cluster(3, groups=1)
addr, process = secure_proxy(nodes), started[-1]
nodes[2].signal(signal.SIGSTOP)
stranger, faults, began = socket.create_connection(("127.0.0.1", 6379), 25), [], time.time()
stranger.sendall(b"".join(b"AUTH %x\n" % i for i in range(1 if CONTROL else 400)))
try:
    while stranger.recv(1 << 16) and time.time() - began < 25:
        pass
except OSError:
    pass
if time.time() - began > 20:
    faults.append("the stranger's connection is still open after 25 s")
stranger.close()
process.terminate()
if not until(lambda: process.poll() is not None, 20):
    faults.append("the proxy has not exited 20 s after the stranger left and it got SIGTERM")
finish(faults)
