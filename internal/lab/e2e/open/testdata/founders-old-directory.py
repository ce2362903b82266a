#!/usr/bin/python3
"""A founder's old directory from the earlier release serves at once, and sells a sold seat again. OLD must name a build of commit cd4e996.

A single node of the earlier release moves to a new machine, and its directory stays behind. The cluster grows to three, is upgraded, and sells a
seat. The first machine is then started with the new release. It has no --join, so nothing tells it that it is no longer alone.

With CONTROL=1, its --join names the members, and it must exit.
"""
from lab import *

OLD, join = os.environ.get("OLD") or give_up("set OLD"), ["--join", "10.77.0.2:9001,10.77.0.3:9001"] * CONTROL
first, = found([Node(9, *join, name="n1", binary=OLD)])
ask(first.addr, "SET", "other", "x")
first.stop(signal.SIGTERM)
shutil.copytree(first.dir, f"{TMP}/n1")
moved = Node(1, binary=OLD)
until(lambda: moved.ready() or run(OLD, "node", "vouch", moved.addr) and time.sleep(0.5), 20) or give_up("the founder did not serve after its move")
nodes = [moved] + [Node(i, "--join", moved.peer, binary=OLD) for i in (2, 3)]
until(lambda: all(n.ready() for n in nodes), 60) or give_up("the cluster did not grow")
until(lambda: "moving" not in run(OLD, "status", moved.addr)[1], 30)
time.sleep(2)
for n in nodes:
    n.stop(signal.SIGTERM)
for n in nodes:
    n.binary = TAPPET
    n.start()
until(lambda: ask(moved.addr, "SET", "seat", "ann") == "OK", 30) or give_up("the upgraded cluster does not serve")

first.binary, answers, began = TAPPET, [], time.time()
threading.Thread(target=first.start).start()
while time.time() < began + 10:
    if (reply := ask(first.addr, "SET", "seat", "bob", "NX", "GET", timeout=1)) in (None, "bob"):
        answers.append(time.time() - began)
    time.sleep(0.002)
print("the old machine", "runs" if first.alive() else f"has exited with {first.p.returncode}:", first.log().splitlines()[-1])
CONTROL and first.alive() and finish(["it neither serves nor exits"])
finish([f"it sold ann's seat to bob, and served from {answers[0]:.2f} to {answers[-1]:.2f} s after its start"] if answers else [])
