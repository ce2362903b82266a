#!/usr/bin/python3
"""A few stalled readers make an innocent worker's pops destroy ordinary jobs, as fast as it can ask for them.

Four connections on three hosts pipeline GETs of a large value, and then stall, as a paused process would. A worker on one of those hosts pops jobs of 2 kB, one at a time, and reads
every reply at once. Its host has no share of the pool of replies left, so each pop is committed and its reply is dropped. The worker gets UNCERTAIN, and the queue drains into nothing.
B104 needs 16 addresses or more, and is said to lose no data.

This breaks a promise: an item is lost only if its client dies or its reply is lost with a link or a leader, and others are served beside a greedy connection.
To delay a pop, or to refuse it and leave its item in the list, would be correct. The control has no stalled readers. With CLUSTER=1 all use the leader's cluster address, and not the proxy.
"""
from queues_kit import *
import lab

nodes = settled(cluster(3))
addr, count = leader(nodes, "jobs").addr if os.environ.get("CLUSTER") else proxy(nodes), 1000
worker, stalled = Conn(addr), []
steady(worker.do("SET", "{jobs}timetable", "x" * 500000), worker.do("RPUSH", "jobs", *[f"{i} " + "x" * 2000 for i in range(count)]))
sh("ip addr add 10.77.0.252/24 dev lab; ip addr add 10.77.0.253/24 dev lab")
host, port = addr.split(":")
for source in ([worker.socket.getsockname()[0]] * 2 + ["10.77.0.252", "10.77.0.253"]) * (not CONTROL):
    stalled.append(socket.create_connection((host, int(port)), 5, (source, 0)))
    stalled[-1].sendall(f"AUTH {lab.password}\r\n".encode() + b"GET {jobs}timetable\r\n" * 100)
    time.sleep(0.4)
replies, end = [], time.time() + 20
while len(replies) < count and time.time() < end:
    replies.append(worker.do("BLPOP", "jobs", 1))
errors = [r for r in replies if isinstance(r, Error)]
print(len(errors), "errors:", set(errors))
left = worker.do("LLEN", "jobs")
steady(left)
lost = count - sum(isinstance(r, list) for r in replies) - left
finish([f"{lost} of {count} jobs are neither in the list nor at the worker"] * (lost > 0), "every job is in the list or at the worker")
