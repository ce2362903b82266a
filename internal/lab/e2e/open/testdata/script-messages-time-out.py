#!/usr/bin/python3
"""With no fault at all, pipelined scripts succeed at a cluster address, and hundreds of their messages are dropped with no error.

Each script counts a key and publishes 33 kB on a channel of another slot. The node commits the scripts at once, and then forwards their messages, one commit for each 64 KiB.
Those that have queued for 1.7 s are thrown away, and each script still gets its ordinary reply. The subscriber reads at full speed, and stays connected.

This breaks a promise: a message reaches every confirmed subscription unless its connection is closed (docs/publishing.md).
To slow the scripts down or to refuse them would be correct. The control sends them ten at a time.
"""
from queues_kit import *

nodes = settled(cluster(3))
got, c, sent = subscriber(nodes[1].plain, "timetable"), Conn(leader(nodes, "version").addr, 30), []
sha = c.do("SCRIPT", "LOAD", "local n = redis.call('incr', KEYS[1]) redis.call('publish', 'timetable', n .. ' ' .. string.rep('x', 33000)) return n")
for _ in range(200 if CONTROL else 10):
    sent += [str(n) for n in c.pipeline(*[["EVALSHA", sha, 1, "version"]] * (10 if CONTROL else 3000)) if not isinstance(n, Error)]
    if not until(lambda: len(got) >= len(sent), 5):
        break
lost = set(sent) - set(got)
finish([f"{len(lost)} of the {len(sent)} messages of successful scripts never arrived"] * bool(lost), f"all {len(sent)} messages arrived")
