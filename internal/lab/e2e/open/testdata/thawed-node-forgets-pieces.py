#!/usr/bin/python3
"""A node that pauses for 2 s in the middle of a pipeline which arrives in pieces runs the start of that again when it is resent.

Each client sends five INCRs, 15 ms apart, as redis-rb does on a busy machine. Its node pauses after the third has been answered. The client times out after 1.1 s,
closes, and resends all five at the same node (the manual, spec/patience.md "A pipeline in pieces"). With CONTROL=1, the node pauses before the first piece.
"""
from forwarder_kit import *
nodes, db, faults = cluster(3, groups=2), 0, []
a, answered = nodes[0], 0 if CONTROL else 3
for turn, to in enumerate([a, a]):
    conns = [in_database(a.plain, db, 1.1) for _ in range(6)]
    commands = lambda j: [("INCR", f"k{turn}:{j}:{i}") for i in range(5)]
    for i in range(5):
        if i == answered:
            stall = background(pause, [a.p], 2.2)
            time.sleep(.01)
        [c.send(commands(j)[i]) for j, c in enumerate(conns)]
        i < answered and [c.read() for c in conns]
        time.sleep(.015)
    time.sleep(1.1)
    [c.close() for c in conns]
    said = {}
    def resend(j):
        c = in_database(to.plain, db)
        for command in commands(j):
            c.send(command), time.sleep(.015)
        said[j] = tuple(str(c.read())[:3] for _ in range(5))
    [t.join() for t in [background(resend, j) for j in range(6)] + [stall]]
    twice = sum(r[0] == "2" for r in said.values())
    print("at", to.name, collections.Counter(said.values()))
    faults += [f"{twice} of 6 ran twice at {to.name}"] * bool(twice)
    time.sleep(1)
finish(faults)
