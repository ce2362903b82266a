#!/usr/bin/python3
"""The links have round trips of 100 ms and lose 5% of their packets, and every write is served within a second. The cluster then merges
an idle group of 1 MB by itself. The group that takes those slots stops serving its own, for over 5 s at a time, again and again
.

A handoff sends parts of 256 KiB whatever the links can carry, and is exempt from the refusal of writes that are too large for them.
The nodes' hosts use cubic, which is Linux's default. With RATE=1mbit the links are thin in place of lossy.
With CONTROL=1 merging stays off.
"""
from power_kit import *

RATE = os.environ.get("RATE")
nodes = [Node(i) for i in (1, 2, 3)]
lengthen_links(nodes)
for n in nodes:
    sh(f"ip -n h{n.i} route replace 10.77.0.0/24 dev eth0 congctl cubic")
found(nodes, "--groups", 21)
time.sleep(2)
c = Conn(nodes[0].plain)
for batch in range(40):
    c.pipeline(*[["SET", f"k{batch}.{i}", "v" * 2000] for i in range(250)])
distance(nodes, nodes, .02 if RATE else .1)
lose_packets(nodes, 0 if RATE else 5)
for n in nodes * bool(RATE):
    sh(f"tc -n h{n.i} qdisc add dev eth0 root tbf rate {RATE} burst 16k latency 100ms")
time.sleep(5)
tags, counts = tags_by_group(nodes[0]), collections.Counter()
del tags[21]  # No slot of the others moves.
served = {g: [time.time()] for g in tags}


def write(g):
    while True:
        reply = ask(nodes[0].addr, "SET", tags[g][0], 1).split()[0]
        counts[reply] += 1
        served[g] += [time.time()] * (reply == "OK")
        time.sleep(.2)


for g in tags:
    background(write, g)
for setting in [("merge-after", "1s"), ("min-groups", "off")] * (not CONTROL):
    tappet("config", nodes[0].url(), *setting)[0] == 0 or give_up("a setting was refused")
time.sleep(70)
stops = sorted((round(b - a, 1), g) for g, times in served.items() for a, b in zip(times, times[1:] + [time.time()]))
print("writes got", dict(counts), "and the longest stops, with their groups, were", stops[-6:], "; still to move:", overview(nodes[0]).get("splitting"))
finish([f"group {g} took no write for {seconds} s" for seconds, g in stops if seconds > 5])
