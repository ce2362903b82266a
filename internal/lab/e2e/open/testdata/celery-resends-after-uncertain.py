#!/usr/bin/python3
"""Celery with its defaults sends a task again after UNCERTAIN, so one call of delay() through the proxy queues it twice.

docs/guarantees.md says that "no error makes a stock client resend a write that may have run", and docs/clients.md lists Celery 5 with its defaults.
But Celery retries a publication after any error reply. Four producers send tasks while a majority is paused for 2.5 s.
No call raises an error, no connection is closed by Tappet, and the queue then has some task ids twice.
It needs Debian's python3-celery. With CONTROL=1, only one node is paused.
"""
import collections
import lab
from lab import *

nodes = cluster(3)
p = proxy(nodes)
program = """
import sys, time, celery
app = celery.Celery(broker=sys.argv[1])
while True:
    print(app.send_task("charge_card").id, flush=True)
    time.sleep(0.05)
"""
producers = [spawn(sys.executable, "-c", program, f"redis://app:{lab.password}@{p}/1", stdout=open(f"{TMP}/sent{i}", "w")) for i in range(4)]
until(lambda: all(os.path.getsize(f"{TMP}/sent{i}") for i in range(4)), 30) or give_up("Celery sent nothing")
for spared in nodes:
    paused = [spared] if CONTROL else [n for n in nodes if n is not spared]
    for which, seconds in (signal.SIGSTOP, 2.5), (signal.SIGCONT, 4):
        for n in paused:
            n.signal(which)
        time.sleep(seconds)
print(sum(p.poll() is not None for p in producers), "producers got an error")
for producer in producers:
    producer.kill()
tasks = Conn(p).pipeline(["SELECT", 1], ["LRANGE", "celery", 0, -1])[1]
isinstance(tasks, list) or give_up(tasks)
copies = collections.Counter(json.loads(t)["headers"]["id"] for t in tasks)
twice = sum(n > 1 for n in copies.values())
finish([f"{twice} of {len(copies)} tasks are in the queue more than once"] * bool(twice))
