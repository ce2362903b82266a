#!/usr/bin/python3
"""In a partial split, journeys fail and keep their keys locked for as long as the split lasts, though every group has a majority.

Of five nodes, the links n3-n4, n2-n3 and n4-n5 are cut. Each node still reaches a majority, n1 reaches all, and so do clients. Letters
between a group that n3 leads and one that n4 leads can go only by way of n1. But each is sent by way of a random node, which may be one
that the sender itself cannot reach. Long after the 5 s, many MSETs of two keys get TRYAGAIN, while `tappet status` exits 0.
That breaks a promise (the 5 s hold in partial splits). With CONTROL=1 only the link n3-n4 is cut.
"""
from concurrent.futures import ThreadPoolExecutor
from lab import *

n1, n2, n3, n4, n5 = nodes = cluster(5)
time.sleep(4)  # Leaders settle.
for a, b in [(n3, n4), (n2, n3), (n4, n5)][:1 if CONTROL else 3]:
    cut([a], [b])
time.sleep(7)
leaders = {f"k{i}": leader(nodes, f"k{i}") for i in range(80)}
pairs = list(zip(*[[key for key in leaders if leaders[key] is n] for n in (n3, n4)]))[:8]
end, writes, reads = time.time() + 15, [], []


def keep_asking(results, *words):
    while time.time() < end:
        began, reply = time.time(), ask(leaders[words[1]].addr, *words)
        results.append((time.time() - began, reply))
        time.sleep(.2)


with ThreadPoolExecutor(16) as pool:
    for a, b in pairs:
        pool.submit(keep_asking, writes, "MSET", a, "sold", b, "sold")
        pool.submit(keep_asking, reads, "GET", b)
faults = []
for name, results in [("MSETs across groups", writes), ("GETs of the second key", reads)] * bool(pairs):
    errors = [reply for _, reply in results if isinstance(reply, Error)]
    print(f"{len(errors)} of {len(results)} {name} failed, and the median took {sorted(t for t, _ in results)[len(results) // 2]:.2f} s", *errors[:1])
    if len(errors) > len(results) / 50:
        faults.append(f"7 to 22 s after the split, {len(errors)} of {len(results)} {name} failed")
print("status exits", tappet("status", n1.url())[0])
finish(faults)
