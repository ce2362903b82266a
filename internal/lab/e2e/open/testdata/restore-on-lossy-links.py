#!/usr/bin/python3
"""A backup of 3 MB of small keys cannot be restored into a cluster whose links have round trips of 100 ms and lose 2% of their packets,
though such links carry small writes well. Every run ends as unfinished, and the cluster stays closed.

A restore sends batches of 256 KiB, and sends the same batch again whenever it has not been committed within 1.8 s.
The nodes' hosts use cubic, which is Linux's default. With CONTROL=1 the links lose nothing.
"""
from power_kit import *

old, = found([Node(9)], "--groups", 3)
c = Conn(old.addr)
for batch in range(30):
    c.pipeline(*[["SET", f"{{t{batch % 3}}}:{batch}:{i}", "v" * 100] for i in range(1000)])
tappet("backup", old.url(), f"{TMP}/backup")[0] == 0 or give_up("the backup failed")
old.stop()
nodes = [Node(i) for i in (1, 2, 3)]
lengthen_links(nodes)
for n in nodes:
    sh(f"ip -n h{n.i} route replace 10.77.0.0/24 dev eth0 congctl cubic")
distance(nodes, nodes, .1)
lose_packets(nodes, 0 if CONTROL else float(os.environ.get("LOSS", 2)))
found(nodes, "--groups", 3)
time.sleep(5)
for _ in range(2):
    began = time.time()
    status, said = tappet("restore", nodes[0].url(), f"{TMP}/backup", timeout=150)
    print(f"after {time.time() - began:.0f} s the restore exited {status}: {said.splitlines()[-1]}")
    if status == 0:
        finish([])
finish([f"two runs did not finish the restore, and clients get {ask(nodes[0].addr, 'GET', 'a').split()[0]}"])
