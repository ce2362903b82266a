#!/usr/bin/env python3
"""`upgrade finish` says that no node can go back before any has saved the new level, so the old build still opens the directories.

TAPPET must speak format levels 10 and 11, and OLD must name a build of commit 0d1a02ad. All nodes are killed as the command
returns, and start again on the old build. STOP=15 stops them in good order. CONTROL=1 waits for a second before the kill.
"""
from operator_kit import *

old = os.environ.get("OLD") or give_up("OLD must name the earlier release")
nodes = cluster(3, binary=old)
for n in nodes:
    until(lambda: n.http("/ok-to-stop")[0] == 200, 20) or give_up("a node may not stop")
    n.stop(signal.SIGTERM)
    n.binary = TAPPET
    n.start()
    until(n.ready, 20) or give_up("an upgraded node is not ready")
time.sleep(1)

status, said = tappet("upgrade", "finish", nodes[0].url())
time.sleep(1 if CONTROL else 0)
for n in nodes:
    n.signal(int(os.environ.get("STOP", 9)))
for n in nodes:
    n.p.wait()
print(said)
status == 0 and "Raised" in said or give_up("the level was not raised")
print("the saved maps have the levels", [saved_map(n)["level"] for n in nodes])

for n in nodes:
    n.binary = old
    n.start()
until(lambda: all(not n.alive() or n.ready() for n in nodes), 8)
running = [n for n in nodes if n.alive()]
if running:
    n = running[0]
    print("SET:", insist(n.plain, "SET", "seat", "sold", seconds=3), "| status exits", run(old, "status", n.addr)[0])
    print("config:", run(old, "config", n.url(), "replace-after", "30m", timeout=15))
    print("errors in the logs:", {line.split(" ", 1)[1][:250] for n in running for line in n.log().splitlines() if "level 11" in line})
finish([f"the old build runs on {len(running)} of 3 directories after the upgrade was finished"] * bool(running))
