#!/usr/bin/python3
"""Five nodes, two silent, round trips of 400 ms. One of the three is killed and started at once. Each group gets a SET at each node every 0.15 s. With CONTROL=1, round trips take 200 ms."""
from power_kit import lengthen_links, distance, tags_by_group
from operator_kit import *
nodes = new_cluster(range(1, 6), groups=4)
tags = [t for t, _ in tags_by_group(nodes[0]).values()]
lengthen_links(nodes[:3]); distance(nodes, nodes, .2 if CONTROL else .4); cut(nodes[:3], nodes[3:]); kill(*nodes[3:]); time.sleep(6); out = []
def probe(done, addr, tag):
    try: Conn(addr, 3).do("SET", tag, 1) == "OK" and done.setdefault(tag, time.time())
    except OSError: pass
for i in range(9):
    n, done = nodes[i % 3], {}; kill(n); n.start(); began = time.time()
    while len(done) < len(tags):
        assert time.time() - began < 60, "some group did not serve within a minute"
        [threading.Thread(target=probe, args=(done, m.addr, t), daemon=True).start() for t in tags if t not in done for m in nodes[:3]]
        time.sleep(.15)
    out.append(round(max(done.values()) - began, 1)); time.sleep(4)
print(out)
finish([f"served after {max(out)} s"] * (max(out) > 5.2))
