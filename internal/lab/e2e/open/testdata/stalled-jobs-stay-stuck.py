#!/usr/bin/python3
"""If BullMQ's workers die with 700 or more jobs in hand, those jobs never run, and nor does any that stalls later.

A worker that has 1,000 jobs is killed. Another worker's check for stalled jobs is one script, which passes the limit on work and is undone,
every time that it is tried. The jobs stay "active" for good. On Valkey they all run. Only BullMQ's two
timers are shortened, and DEFAULT_TIMES=1 leaves them alone. With CONTROL=1, the worker dies with 300 jobs.
"""
import user_kit
FOLDER = user_kit.node_folder()
import lab
from lab import *

count = 300 if CONTROL else 1000
address = proxy(cluster(3))


def trial(url):
    run("node", f"{FOLDER}/crowd.mjs", "hang", url, count)[0] == -9 or give_up("the first worker did not take the jobs")
    return json.loads(run("node", f"{FOLDER}/crowd.mjs", "rescue", url, count, timeout=250)[1].splitlines()[-1])


print("Valkey:", on_valkey := trial(f"redis://{valkey()}/1"))
on_valkey["ran"] >= count or give_up("the jobs did not run on Valkey either")
print("Tappet:", here := trial(f"redis://app:{lab.password}@{address}/1"))
finish([f"{count - here['ran']} of {count} acknowledged jobs never ran, and {here['active']} are still active"] * (here["ran"] < count), "every job ran")
