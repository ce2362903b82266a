#!/usr/bin/python3
"""One killed node loses acknowledged Sidekiq jobs through the proxy, if they have over 4 KiB.

The push and the blocked pop that it wakes are committed, and the leader dies before it has answered the pop. The proxy fetches the reply again, but a token
keeps only 4 KiB, so the worker gets UNCERTAIN and the job is nowhere. docs/types.md admits that for pops, and advises LMOVE, which these libraries
do not use. docs/clients.md promises them with no such condition, so this breaks a promise. With CONTROL=1, the jobs have 2 kB in place of 6.
"""
import lab
from lab import *
from user_kit import *
import redis

nodes = cluster(3, groups=1)
url = f"redis://app:{lab.password}@{proxy(nodes)}/1"
jobs, store = Jobs("sidekiq", url, PAD=2000 if CONTROL else 6000), redis.Redis.from_url(url)
jobs.work()
jobs.add(COUNT=1).wait()
until(lambda: jobs.count()["ran"], 40) or give_up("Sidekiq ran nothing: " + jobs.log()[-500:])
producers = [jobs.add(FIRST=1 + i * 1000000, GAP=0.004) for i in range(3)]
for _ in range(12):
    time.sleep(2)
    victim = leader(nodes, "a")
    victim.stop()
    victim.start()
    until(lambda: all(n.ready() for n in nodes), 20) or give_up("the cluster did not recover")
[p.kill() for p in producers]
until(lambda: store.llen("queue:default") == 0, 30) or give_up("the queue did not drain")
until(lambda: not jobs.missing(), 10)
lost = jobs.missing()
print(f"{len(jobs.count()['added'])} jobs were acknowledged through 12 kills of one node.")
finish([f"{len(lost)} acknowledged jobs never ran, and the queue is empty"] * bool(lost), "every job ran")
