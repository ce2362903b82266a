#!/usr/bin/python3
"""All three directories are moved by copying. The copies only wait, so the operator moves them back, as docs/nodes.md allows,
and the cluster serves again. The directories are then merely renamed, which by the same page does not make copies of them.

Every node now takes its directory for a copy, and nothing is served. This breaks a promise: a cluster that has lost no disk
serves again once all its nodes are back. With CONTROL=1 the directories are only renamed.
"""
from lab import *

nodes = cluster(3)
ask(nodes[0].plain, "SET", "seat", "sold") == "OK" or give_up("the first write failed")


def copy(old, new):
    shutil.copytree(old, new)
    shutil.rmtree(old)


def move_all(how, suffix):
    for n in nodes:
        n.stop(signal.SIGTERM)
    for n in nodes:
        how(n.dir, new := f"{TMP}/n{n.i}{suffix}")
        n.dir = new
        n.start()


def serves():
    return until(lambda: ask(nodes[0].plain, "GET", "seat") == "sold", 15)


if not CONTROL:
    move_all(copy, ".copy")
    time.sleep(2)
    move_all(copy, "")
    serves() or give_up("the directories that were moved back do not serve")
move_all(os.rename, ".renamed")
finish([] if serves() else ["nothing is served after the renaming: " + nodes[0].log().splitlines()[-1][:300]])
