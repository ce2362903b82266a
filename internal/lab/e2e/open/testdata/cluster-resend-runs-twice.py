#!/usr/bin/python3
"""K15: at a cluster address, a write that its client resends after a timeout runs twice.

Two followers of three freeze for 1.3 s. A client sends INCR to the leader's cluster address, times out after 1.1 s, closes the connection
and sends it again, as stock cluster clients do. Both attempts commit. That breaks a promise of the manual. With CONTROL=1 the client uses the same node's plain address, with a patience that outlasts its timeout.
"""
from lab import *

nodes = cluster(3, "--patience", "1700ms")
time.sleep(2)
for key in "abcdefghijklmnop"[:5 if CONTROL else 16]:  # An election may throw the first attempt away, so there are several trials.
    head = leader(nodes, key)
    others, c = [n for n in nodes if n is not head], Conn(head.plain if CONTROL else head.addr, 1.1)
    for n in others:
        n.signal(signal.SIGSTOP)
        threading.Timer(1.3, n.signal, [signal.SIGCONT]).start()
    try:
        second = "no copy, since the first attempt got " + str(c.do("INCR", key))
    except OSError:
        c.close()
        second = ask(head.plain if CONTROL else head.addr, "INCR", key)
    time.sleep(3)
    count = ask(head.addr, "GET", key)
    print(f"the copy got {second!r}, and the counter is now {count}")
    if count == "2":
        break
finish(["one INCR ran twice"] * (count == "2"))
