#!/usr/bin/python3
"""A replica that scrubbing has named as differing goes on serving, and its snapshots turn the wrong value into the majority's.

One bit flips in a leader's memory, which the script brings about through /proc/PID/mem. Scrubbing names that node, but it goes on leading, and
answers with the wrong value. Another node then gets an empty disk, and copies the group from it. From then on scrubbing names the one node whose
data is right, and the manual says to start that node on an empty directory.

 docs/monitoring.md admits the first half. With CONTROL=1, no bit flips.
"""
from operator_kit import *

nodes = new_cluster([1, 2, 3])
time.sleep(3)
right = "sold to customer 4000004, " + uuid.uuid4().hex
write(nodes[0].plain, {"seat": right})
bad = leader(nodes, "seat")
wiped, sound = [n for n in nodes if n is not bad]
time.sleep(1)
bad.signal(signal.SIGSTOP)
with open(f"/proc/{bad.p.pid}/mem", "r+b", 0) as memory, open(f"/proc/{bad.p.pid}/smaps") as maps:
    for low, high, resident in re.findall(r"^(\w+)-(\w+) rw-p.*?^Rss: *(\d+)", maps.read(), re.M | re.S):
        memory.seek(int(low, 16))
        for hit in re.finditer(right.encode(), memory.read(min(int(high, 16) - int(low, 16), 128 << 20)) if int(resident) and not CONTROL else b""):
            os.pwrite(memory.fileno(), b"5", int(low, 16) + hit.start() + 17)
bad.signal(signal.SIGCONT)
tappet("config", nodes[0].url(), "scrub-every", "1s")


def named():
    return [n.name for n in nodes if re.search(r"^tappet_replicas_diverged [1-9]", n.http("/metrics")[1], re.M)]


CONTROL or until(named, 20) or give_up("scrubbing named nobody")
time.sleep(5)
print(f"{bad.name} has the flipped bit, and the metrics name", named())
faults = [f"5 s after {bad.name} was named, GET gave {reply[:24]!r}" for reply in [insist(sound.plain, "GET", "seat")] if reply != right and not isinstance(reply, Error)]
wiped.stop()
shutil.rmtree(wiped.dir)
wiped.start()
until(wiped.ready, 30)
time.sleep(5)
print(f"after {wiped.name} got an empty disk, the metrics name", named())
finish(faults + [f"{sound.name}, which has the only right copy, is now named"] * (sound.name in named()))
