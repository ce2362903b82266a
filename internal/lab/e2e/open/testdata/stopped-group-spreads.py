#!/usr/bin/python3
"""Through the proxy, requests that wait for a stopped group take healthy groups down with them.

Ten nodes form two cells, and the second loses three nodes while one of its groups has borrowed a key from the first. The first cell is whole.
Two clients of a proxy then keep reading that one key, and another client's writes to other slots of its group get UNCERTAIN.
Next, two clients keep asking for a journey into the stopped cell, and another client's journeys between two healthy groups get UNCERTAIN.
The same requests succeed at the cluster address. The manual promises that a majority serves, through the proxy too, and docs/guarantees.md
excepts only the borrowed key, and requests that need the stopped group. With CONTROL=1 the two clients use another proxy.
"""
from across_kit import *

nodes = cluster(10)
(a, b, *_, home, third), faults = tags(nodes), []
cells = dict(re.findall(r"(?m)^(n\d+) +\S+ +\S+ +(\d+)", tappet("status", nodes[0].url())[1]))
[cells[n.name] for n in nodes] == ["1"] * 5 + ["2"] * 5 or give_up(f"the cells are {cells}")
addr = proxy(nodes[:5])
theirs = proxy(nodes[:5], port=6380) if CONTROL else addr
nodes[9].signal(signal.SIGSTOP)  # This keeps the loan open until the home is killed.
borrower = Conn(nodes[8].addr)
borrower.send(["MSET", home, 1, b + ":lent", 1, third, 1])
time.sleep(0.15)
for n in nodes[7:]:
    n.signal(9)
time.sleep(6)
isinstance(ask(nodes[1].addr, "GET", b + ":lent"), Error) or give_up("the key was not lent")


def beside(tag):
    """A key of the next slot."""
    return next(f"k{i}" for i in itertools.count() if slot(f"k{i}") == slot(tag) + 1)


def trial(what, waiting, healthy):
    def repeat():
        c = Conn(theirs)
        while time.time() < end:
            c.do(*waiting)
            time.sleep(0.01)

    end, c, replies = time.time() + 10, Conn(addr), []
    others = [threading.Timer(delay, repeat) for delay in (0, 0.8)]
    for t in others:
        t.start()
    time.sleep(1)
    while time.time() < end:
        began = time.time()
        replies.append((c.do(*healthy).split()[0], time.time() - began))
        time.sleep(0.01)
    must(ask(nodes[0].addr, *healthy))
    for t in others:
        t.join()
    failed, median = sum(r != "OK" for r, _ in replies), sorted(took for _, took in replies)[len(replies) // 2]
    print(f"{what}: {failed} of {len(replies)} failed, and the median wait was {median:.3f} s", {r for r, _ in replies})
    if failed > len(replies) / 5 or median > 0.5:
        faults.append(f"{what} waited {median:.1f} s, and {failed} of {len(replies)} failed")


trial("writes to another slot", ["GET", b + ":lent"], ["SET", beside(b), 1])
trial("healthy journeys", ["MSET", a + ":seat", 1, home + ":seat", 1], ["MSET", beside(a), 1, beside(b), 1])
finish(faults)
