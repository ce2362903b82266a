#!/usr/bin/python3
"""While the proxy goes round a leader that it cannot reach, a stock client can never run a script that the leader lacks.

A firewall keeps the proxy from one node, and plain writes go round it as promised. redis-py, like most clients, first sends EVALSHA, and loads
the script after NOSCRIPT. On the way round, that error turns into UNCERTAIN, though nothing has run and no reply was lost. So the script is never
loaded, and every call fails for as long as the fault lasts. Here redis-py's own Lock can be taken, but never released.

With CONTROL=1 there is no firewall.
"""
import lab, redis
from lab import *

nodes = cluster(3)
p = proxy(nodes)
time.sleep(3)  # The leaders of a new cluster may still move.
if not CONTROL:
    deafen(leader(nodes, "{lock}"), "10.77.0.254")
until(lambda: ask(p, "SET", "{lock}", 1) == "OK", 10) or give_up("the proxy did not go round")
store, errors = redis.Redis.from_url(f"redis://app:{lab.password}@{p}"), []
for i in range(20):
    lock = store.lock(f"{{lock}}:{i}")
    try:
        lock.acquire()
        lock.release()
    except redis.RedisError as error:
        errors.append(str(error))
    time.sleep(0.25)
print(len(errors), "errors:", set(errors), "and", store.exists(*[f"{{lock}}:{i}" for i in range(20)]), "locks are still held")
finish([f"{len(errors)} of 20 locks could not be released"] * (len(errors) > 10))
