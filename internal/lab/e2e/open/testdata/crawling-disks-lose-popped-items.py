#!/usr/bin/python3
"""Producers and workers use a proxy in numbered databases. For DOWN seconds (45), each sync of every disk takes SYNC seconds (7).
No confirmed item may vanish, and no producer may get an error. CONTROL=1 hangs the disks altogether instead."""
from power_kit import *
SYNC, DOWN = float(os.environ.get("SYNC", 7)), int(os.environ.get("DOWN", 45))
nodes = found([Node(i, *JOIN, *faulty(i)) for i in (1, 2, 3)]); p = proxy(nodes)
got, pushed, errors, stop = [], [], [], []
def connect(i):
    c = Conn(p, 200); c.do("SELECT", 1 + i % 4); return c
def work(i):
    c = connect(i)
    while len(stop) < 2:
        try: r = c.do("BLPOP", "q", 1)
        except OSError: c = connect(i); continue
        got.append(r[1]) if isinstance(r, list) else time.sleep(.05)
def push(i):
    c, n = connect(i), 0
    while not stop:
        n += 1; r = c.do("RPUSH", "q", f"{i}-{n}"); pushed.append(f"{i}-{n}") if isinstance(r, int) else errors.append(r[:32])
        time.sleep(.005)
ts = [threading.Thread(target=f, args=(i,)) for i in range(16) for f in (work, push)]
[t.start() for t in ts]; time.sleep(5)
[impose(n, **{"DiskHung": True} if CONTROL else {"SyncDelay": int(SYNC * 1e9)}) for n in nodes]; time.sleep(DOWN); [impose(n) for n in nodes]
until(lambda: all(n.ready() for n in nodes), 30) or give_up("the cluster did not come back")
time.sleep(2); stop.append(1); time.sleep(3); stop.append(1); [t.join() for t in ts]
got += [x for i in range(4) for x in connect(i).do("LRANGE", "q", 0, -1)]; lost = set(pushed) - set(got)
print(SYNC, DOWN, len(pushed), "pushed")
finish([f"{len(lost)} confirmed items reached nobody"] * bool(lost) + [f"producers got {dict(collections.Counter(errors))}"] * bool(errors) + ["an item came twice"] * (len(got) > len(set(got))))
