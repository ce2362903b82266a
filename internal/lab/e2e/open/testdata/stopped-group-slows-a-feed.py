#!/usr/bin/python3
"""Train c's group has stopped. Others keep asking, at a proxy of their own, for journeys on trains a, b and c. A client of another proxy
sells other seats of the healthy train b, which has a feed. With CONTROL=1 it has none."""
from across_kit import *

nodes = cluster(10)
(a, b, d, *_, c), faults, done = tags(nodes), [], False
cells = dict(re.findall(r"(?m)^(n\d+) +\S+ +\S+ +(\d+)", tappet("status", nodes[0].url())[1]))
[cells[n.name] for n in nodes] == ["1"] * 5 + ["2"] * 5 or give_up(f"the cells are {cells}")
ours, theirs, seats = proxy(nodes[:5]), proxy(nodes[:5], port=6380), itertools.count()
CONTROL or must(ask(ours, "FEED", b + "feed", "PREFIX", b + ":"))
for n in nodes[7:]:
    n.signal(9)
seat = lambda train: f"{train}:{next(seats)}"


def ask_for_journeys():
    conn = Conn(theirs)
    while not done:
        conn.do("MSET", seat(a), 1, seat(b), 1, seat(c), 1)


threading.excepthook = lambda _: None
for _ in range(16):
    threading.Thread(target=ask_for_journeys, daemon=True).start()
    time.sleep(0.11)
time.sleep(3)
waits, conn = [], Conn(ours, 30)
for _ in range(9):
    began = time.time()
    must(conn.do("SET", seat(b), "sold", "NX"))
    waits.append(time.time() - began)
print(f"the median sale took {sorted(waits)[4]:.3f} s")
if sorted(waits)[4] > 0.25:
    faults.append(f"seconds after the other group had stopped, each sale still waited {sorted(waits)[4]:.2f} s")
must(conn.do("CLIENT", "SETINFO", "LIB-NAME", "go-redis(,go1.26)"))
began = time.time()
errors = [r for r in conn.pipeline(*[["MSET", seat(b), 1, seat(d), 1] for _ in range(16)]) if isinstance(r, Error)]
took = time.time() - began
print(f"16 journeys on healthy trains took {took:.3f} s, with {len(errors)} errors", set(errors))
if errors or took > 2:
    faults.append(f"a pipeline of 16 journeys on healthy trains took {took:.1f} s, and {len(errors)} failed")
done = True
finish(faults)
