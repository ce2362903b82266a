#!/usr/bin/python3
"""A single node is stopped, and one of its files is cut short, as by a copy that was interrupted. The node then refuses to start.

If that is a log file other than the newest, the error names the next file, which is sound, and not the damaged one.
If it is a snapshot, and the machine has rebooted, the node says that "nothing was changed", but has added to its log.
This breaks a promise: a single node with a damaged file changes nothing, names the file and exits.
With CONTROL=1 the log file is missing instead, and the machine does not reboot.
"""
import glob
from lab import *

node, = cluster(1, "--log-bytes", "4MiB", groups=2)
for i in range(1500):
    ask(node.addr, "SET", f"k{i}", "x" * 3000) == "OK" or give_up("a write failed")
time.sleep(1)
node.stop(signal.SIGTERM)


def files():
    return {f: open(f, "rb").read() for f in glob.glob(f"{node.dir}/store/*") if not f.endswith(".tmp")}


def start_without(path, damage):
    whole = files()[path]
    damage(path)
    before = files()
    node.start()
    until(lambda: not node.alive(), 5) or give_up(f"the node did not need {path}")
    said, after = node.log().splitlines()[-1], files()
    print(f"{os.path.basename(path)} was damaged, and the node said: {said}")
    if os.path.basename(path) not in said:
        faults.append(f"the error does not name {os.path.basename(path)}")
    if changed := sorted(os.path.basename(f) for f in {*before, *after} if before.get(f) != after.get(f)):
        faults.append(f"for want of {os.path.basename(path)}, the node changed {changed}")
    open(path, "wb").write(whole)


def cut_short(path):
    os.truncate(path, os.path.getsize(path) // 4)


faults = []
start_without(sorted(glob.glob(f"{node.dir}/store/*.log"))[-2], os.remove if CONTROL else cut_short)
if not CONTROL:
    node.forget_boot()
start_without(glob.glob(f"{node.dir}/store/1-*.snapshot")[0], cut_short)
finish(faults)
