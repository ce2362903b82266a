#!/usr/bin/python3
"""B718's case: a whole cell has lent keys to a cell that has stopped. Two clients of the proxy keep reading those. A third uses healthy keys.
With CONTROL=1 the two use another proxy."""
from across_kit import *

nodes = cluster(10)
(a, b, *_, home, third), faults = tags(nodes), []
cells = dict(re.findall(r"(?m)^(n\d+) +\S+ +\S+ +(\d+)", tappet("status", nodes[0].url())[1]))
[cells[n.name] for n in nodes] == ["1"] * 5 + ["2"] * 5 or give_up(f"the cells are {cells}")
near = lambda d: next(f"k{i}" for i in itertools.count() if slot(f"k{i}") == slot(b) + d)
lent = [b + ":lent"] + [near(d) for d in range(2, 22)]
addr = proxy(nodes[:5])
theirs = proxy(nodes[:5], port=6380) if CONTROL else addr
nodes[9].signal(signal.SIGSTOP)  # This keeps the loan open until the home is killed.
borrower = Conn(nodes[8].addr)
borrower.send(["MSET", home, 1, *[w for k in lent for w in (k, 1)], third, 1])
time.sleep(0.15)
for n in nodes[7:]:
    n.signal(9)
time.sleep(6)
isinstance(ask(nodes[1].addr, "GET", b + ":lent"), Error) or give_up("the key was not lent")


def trial(what, waiting, healthy):
    turns = itertools.cycle(waiting)
    def repeat():
        c = Conn(theirs)
        while time.time() < end: c.do(*next(turns)); time.sleep(0.01)
    end, c, replies = time.time() + 10, Conn(addr), []
    others = [threading.Timer(delay, repeat) for delay in (0, 0.8)]; [t.start() for t in others]; time.sleep(1)
    while time.time() < end:
        began = time.time(); replies.append((c.do(*healthy).split()[0], time.time() - began)); time.sleep(0.01)
    must(ask(nodes[0].addr, *healthy)); [t.join() for t in others]
    failed, median = sum(r != "OK" for r, _ in replies), sorted(took for _, took in replies)[len(replies) // 2]
    print(f"{what}: {failed} of {len(replies)} failed, and the median wait was {median:.3f} s", {r for r, _ in replies})
    if failed > len(replies) / 5 or median > 0.5: faults.append(f"{what} waited {median:.1f} s, and {failed} of {len(replies)} failed")
    time.sleep(3)


one = [["GET", lent[0]]]
trial("small writes to another slot", one, ["SET", near(1), 1])
trial("writes of 5 kB to another slot", one, ["SET", near(1), "x" * 5000])
trial("writes to another key of the slot", one, ["SET", b + ":free", 1])
trial("small writes while 21 lent keys are read", [["GET", k] for k in lent], ["SET", near(1), 1])
trial("journeys of 5 kB", [["MSET", a + ":seat", 1, home + ":seat", 1]], ["MSET", next(f"k{i}" for i in itertools.count() if slot(f"k{i}") == slot(a) + 1), "x" * 5000, near(1), 1])
trial("journeys from the same first train", [["MSET", a + ":seat", 1, home + ":seat", 1]], ["MSET", a + ":other", 1, near(1), 1])
finish(faults)
