#!/usr/bin/python3
"""If one node loses its links to another cell, the keys that it has borrowed there are not served again, though both groups commit.

Ten nodes form two cells. While journeys run, the leader of their home is cut off from the five nodes of the other cell. It still reaches
its own cell, all other links work, and clients reach every node. It keeps its groups, and sends letters only to the lender's members. So
its loans never end. A plain GET of a borrowed key, in a cell whose five nodes are all well, gets TRYAGAIN until the links are back, and
`tappet status` exits 0. That breaks a promise (a borrowed key is served again once both groups have a majority), a promise.
With CONTROL=1 the node keeps its link to the lender's leader.
"""
from lab import *

nodes = cluster(10)
time.sleep(4)  # Leaders settle.
rows = re.findall(r"^\d+ +(\d+)-(\d+) .* (\S+)$", tappet("status", nodes[0].url())[1], re.M)
cell = lambda key: next(set(members.split(",")) for first, last, members in rows if int(first) <= slot(key) <= int(last))
a = "{train0}"
b = next(key for key in (f"{{train{i}}}" for i in range(99)) if not cell(key) & cell(a))
home, lender, stop = leader(nodes, a), leader(nodes, b), threading.Event()


def travel(seat):
    c = Conn(home.addr)
    while not stop.is_set():
        c.do("MSET", a + seat, "sold", b + seat, "sold")


seats = [f":seat{i}" for i in range(8)]
travellers = [threading.Thread(target=travel, args=[seat], daemon=True) for seat in seats]
for t in travellers:
    t.start()
time.sleep(1)
cut([home], [n for n in nodes if n.name in cell(b) and not (CONTROL and n is lender)])
began = time.time()
stop.set()
for wait in 7, 15, 25:
    time.sleep(max(0, began + wait - time.time()))
    others = [ask(n.addr, "SET", key + ":other", "x") for n, key in [(home, a), (lender, b)]]
    others == ["OK", "OK"] or give_up(f"a group has stopped: {others}")
    reply = ask(lender.addr, "MGET", *[b + seat for seat in seats])
    print(f"{wait} s: both groups take writes, status exits {tappet('status', lender.url())[0]}, and the second train's seats give {reply}")
heal()
print("after the links are back, they are served:", until(lambda: not isinstance(ask(lender.addr, "MGET", *[b + seat for seat in seats]), Error), 15))
finish(["borrowed keys were still not served after 25 s"] * isinstance(reply, Error))
