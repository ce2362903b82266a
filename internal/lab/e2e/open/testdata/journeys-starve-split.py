#!/usr/bin/python3
"""With syncs of 400 ms, which the manual allows, a split never ends while 40 journeys a second are booked that end on one train.

Each journey uses a seat of its own, so none waits for another. But a loan outlasts the one second for which a handoff keeps new loans
out, so the train's slot is never without one. FLUSHALL fails in the same way. The syncs are slowed by the
nodes' own --unsafe-faults. With ROUND_TRIP=0.38 the links are slow instead. With CONTROL=1 syncs take 100 ms.
"""
from power_kit import *

ROUND_TRIP = float(os.environ.get("ROUND_TRIP", 0))
nodes = [Node(i, *JOIN, *faulty(i)) for i in (1, 2, 3)]
ROUND_TRIP and lengthen_links(nodes)
found(nodes, "--groups", 3)
time.sleep(3)
distance(nodes, nodes, ROUND_TRIP)
for n in nodes * (not ROUND_TRIP):
    impose(n, SyncDelay=(100 if CONTROL else int(os.environ.get("SYNC", 400))) * 10**6)
train = next(f"{{t{i}}}" for i in range(10**6) if slot(f"t{i}") > 16300)  # The split moves these slots.
home, counts = tags_by_group(nodes[0])[1][0], collections.Counter()


def book(seat):
    counts[ask(nodes[0].addr, "MSET", f"{home}{seat}", "held", f"{train}{seat}", "held").split()[0]] += 1


def arrive():
    for seat in range(6000):
        background(book, seat)
        time.sleep(.025)


background(arrive)
time.sleep(4)
print("before the split, journeys got", dict(counts))
spawn(TAPPET, "split", "--groups", 4, nodes[0].url(), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
began = time.time()
moved = until(lambda: any(re.search(r"handed slots over.*-16383", n.log()) for n in nodes), 60)
print(f"after {time.time() - began:.0f} s: {overview(nodes[0]).get('splitting')}; journeys got {dict(counts)}")
finish(["the train's slots had not moved after 60 s"] * (not moved))
