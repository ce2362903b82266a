#!/usr/bin/python3
"""After one node is killed, a Celery caller waits for ever for the result of a task that has succeeded.

Celery stores a result and publishes it in one transaction. A caller that waits looks at the stored result again only if its subscription's connection
breaks, which is the only way in which Redis loses a message. Here the transaction commits, its message is lost with the leader, and the proxy
keeps the subscriber's connection open. So `get()` never returns. With CONTROL=1, only followers are killed.
"""
import lab
from lab import *
from user_kit import *

nodes = cluster(3, groups=1)
jobs = Jobs("celery", f"redis://app:{lab.password}@{proxy(nodes)}/1", CALLERS=12)
jobs.add_command[-2:] = ["results.py"]
jobs.work_command[-4:] = ["results", "worker", "--concurrency", "8"]
worker = jobs.work()
jobs.add()
until(lambda: len(jobs.count()["answered"]) > 100, 40) or give_up("Celery ran nothing: " + jobs.log()[-500:])
for kills in range(1, 13):
    first = leader(nodes, "a")
    victim = next(n for n in nodes if n is not first) if CONTROL else first
    victim.stop()
    time.sleep(0.5)
    victim.start()
    until(lambda: all(n.ready() for n in nodes), 20) or give_up("the cluster did not recover")
    time.sleep(1.5)
    if jobs.count()["unheard"]:
        break
time.sleep(17)
seen = jobs.count()
print(kills, "kills:", {what: len(which) for what, which in seen.items()})
times = {tuple(line.split()[1:3]): float(line.split()[0]) for line in open(jobs.record)}
unheard = [n for n in seen["unheard"] if times["unheard", n] - times["ran", n] > 10]
unheard or worker.poll() is None or give_up("the worker has exited")
finish([f"{len(unheard)} callers still waited over 10 s after their tasks had succeeded, with the results in the store"] * bool(unheard), "every stored result was heard of")
