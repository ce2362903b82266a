#!/usr/bin/python3
"""One client keeps repeating a token that is too old. Every node fails /readyz, and `tappet status` exits 1, though the group takes every
other write. The control repeats a fresh token."""
from lab import *

nodes = cluster(3)
made = int(time.time() * 1000) - (0 if CONTROL else 120_000)
late = str(uuid.UUID(int=made << 80 | uuid.UUID(token()).int & (1 << 80) - 1))
unready, began = [], time.time()
while time.time() - began < 8:
    said = ask(nodes[0].addr, "ONCE", "seat", late, "SET", "seat", "late")
    if (plain := ask(nodes[0].addr, "SET", "{seat}other", "v")) != "OK":
        give_up(f"a plain write got {plain}")
    time.sleep(0.5)
print("the repeated token gets:", said)

# The client has now stopped, so nothing at all is being refused.
stopped = time.time()
time.sleep(6)
readiness, (code, status) = [n.http("/readyz") for n in nodes], tappet("status", nodes[0].url())
print(f"{time.time() - stopped:.1f} s after its last request: /readyz", readiness, "and status exits", code, "saying:", status.split("\n\n")[-1])
fresh = ask(nodes[0].addr, "ONCE", "seat", token(), "SET", "seat", "fresh")
if fresh != "OK":
    give_up(f"a right token got {fresh}")
unready = [n.name for n, (answer, _) in zip(nodes, readiness) if answer != 200]
finish([f"{', '.join(unready)} failed /readyz and status exited {code}, but the group took a right token at once"] * bool(unready or code))
