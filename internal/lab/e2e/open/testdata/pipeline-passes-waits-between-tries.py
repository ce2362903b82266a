#!/usr/bin/python3
"""Each of 100 lists has N BLPOPs (5) that began 10 ms apart at a proxy. About 10 s later, one pipeline pushes N items, one a command (or with ONE=1 all in one), and then sends LPOP,
which must get nothing. There is no fault. RTT is the seconds between the nodes (.02). CONTROL=1 pushes after 9 s."""
from power_kit import *
nodes = cluster(3, groups=3)
if RTT := float(os.environ.get("RTT", .02)): lengthen_links(nodes), distance(nodes, nodes, RTT)
address, got, AT = proxy(nodes), [], 9 if CONTROL else 10
N = int(os.environ.get("N", 5)); time.sleep(5)
def case(i):
    old, pusher, key = [Conn(address, 20) for _ in range(N)], Conn(address), f"queue{i}"
    time.sleep(1 + i * .03); began = time.time()
    for c in old: c.send(["BLPOP", key, 12]); time.sleep(.01)
    time.sleep(began + AT + (.025 + 2 * RTT) * i / 100 - time.time())
    pushes, sent = [["RPUSH", key, *range(N)]] if os.environ.get("ONE") else [["RPUSH", key, n] for n in range(N)], time.time()
    got.append((pusher.pipeline(*pushes, ["LPOP", key])[-1], round(time.time() - sent, 2), [c.read() for c in old]))
before = ask(nodes[0].addr, "CLUSTER", "SLOTS")
[t.join() for t in [background(case, i) for i in range(100)]]
if before != ask(nodes[0].addr, "CLUSTER", "SLOTS") or len(got) < 100: give_up("a leader changed")
took = sorted(t for late, t, old in got if late and not isinstance(late, Error) and None in old); passed = len(took); print("those pipelines took", took)
finish([f"in {passed} cases of 100 the LPOP got an item, and a blocked client timed out"] * bool(passed))
