#!/usr/bin/python3
"""A node with a sound disk takes writes, and is stopped with SIGTERM while it is rereading its files.

It logs, as an ERROR, "a file is damaged or missing ... do not stop it yet, and check its drive" for each file that it has
itself replaced in the ordinary way since the pass began. This breaks a promise, by which such a line reports real damage.
The script sets scrub-every to 1s so that a pass is always under way. With CONTROL=1 scrubbing is turned off before the stop.
"""
from lab import *

node, = cluster(1, "--log-bytes", "8MiB")
tappet("config", node.url(), "scrub-every", "1s")
stop = False


def write():
    i = 0
    while not stop:
        ask(node.addr, "SET", f"page:{(i := i + 1) % 200}", "x" * 100_000)
        time.sleep(0.008)


threading.Thread(target=write, daemon=True).start()
for attempt in range(4):
    tappet("config", node.url(), "scrub-every", "1s")
    time.sleep(5 + attempt * 0.7)
    if CONTROL:
        tappet("config", node.url(), "scrub-every", "off")
        time.sleep(6)
    node.stop(signal.SIGTERM)
    node.start()
    until(node.ready, 20) or give_up("the node did not start again")
stop = True
alarms = [line for line in node.log().splitlines() if "damaged" in line and "level=ERROR" in line]
print(*alarms[:2], sep="\n")
finish([f"a node with a sound disk reported {len(alarms)} damaged files in four stops"] * bool(alarms))
