#!/usr/bin/python3
"""Jobs that pass through a queue fill the memory of an empty cluster, so that pushes get OOM.

One client pushes a job of 500 kB through the proxy and pops it, 1,000 times. The nodes have 256 MiB, and hold at most one job.
With CONTROL=1, the job is read with LINDEX and then deleted, so no retry record keeps it.
"""
from lab import *

c = Conn(proxy(cluster(3, memory="256MiB")))
job, began = "j" * 500_000, time.time()
for n in range(1000):
    pushed = c.do("RPUSH", "jobs", job)
    if isinstance(pushed, Error) and pushed.startswith("OOM"):
        c.do("DEL", "jobs")
        finish([f"job {n} got OOM after {time.time() - began:.0f} s, with {c.do('DBSIZE')} keys stored, and a small SET got {c.do('SET', 'seat', 'ann')!r}"])
    if CONTROL:
        c.do("LINDEX", "jobs", 0), c.do("DEL", "jobs")
    else:
        c.do("LPOP", "jobs")
    if time.time() - began > 50:
        give_up(f"only {n} jobs passed in 50 s")
finish([])
