#!/usr/bin/python3
"""A pop that is resent with its token sleeps until its timeout, although its first copy has already taken an item for it.

A worker's connection goes silent, so it resends its BLPOP with the same token on another, as the manual says. A second worker began to wait in between. A push wakes the first copy, which takes the item.
The second worker then finds nothing, and the leader concludes that nobody behind it would. So the resend, which would be answered from the retry record, is not run until its time is up.

This breaks a promise: a blocked command "runs again when one of its keys changes" (docs/queues.md). The control has no second worker.
"""
from queues_kit import *

nodes = settled(cluster(3))
addr, pop = leader(nodes, "jobs").addr, ["ONCE", "jobs", token(), "BLPOP", "jobs", 15]
silent = blocked(addr, *pop)
other = CONTROL or blocked(addr, "BLPOP", "jobs", 0)
resend, began = blocked(addr, *pop), time.time()
steady(ask(addr, "RPUSH", "jobs", "job"), reply := resend.read())
took = time.time() - began
finish([f"the worker got {reply} only {took:.1f} s after the push"] * (took > 3), f"the worker was answered after {took:.2f} s")
