#!/usr/bin/python3
"""Copies of all the directories count on machines that have their originals' image, host names and paths, and each side sells the same seat.

One machine plays both. The copies take the originals' paths for a while, and each start has a new witness, as after a boot.

With CONTROL=1, the copies have paths of their own, so they wait.
"""
from operator_kit import *

nodes = new_cluster(range(1, 4), groups=1)
originals = [n.dir for n in nodes]


def sells(buyer):
    for n in nodes:
        n.forget_boot()
        n.start()
    sold = until(lambda: ask(nodes[0].addr, "SET", "seat", buyer, "NX", "GET", timeout=1) in (None, buyer), 15)
    kill(*nodes)
    return sold


kill(*nodes)
for n in nodes:
    os.rename(n.dir, n.dir + "-away")
    n.dir = shutil.copytree(n.dir + "-away", n.dir + "-copy" * CONTROL)
first = sells("ann")
for n, original in zip(nodes, originals):
    shutil.rmtree(n.dir)
    os.rename(original + "-away", original)
    n.dir = original
sells("bob") or give_up("the originals do not serve")
finish(["the copies sold the seat to Ann, and the originals sold it to Bob"] * first)
