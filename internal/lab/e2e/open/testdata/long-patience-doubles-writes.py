#!/usr/bin/python3
"""redis-py 6 with socket_timeout=3 runs an INCR twice in a numbered database, if its group stalls for 4.5 s.

The proxy now tries for 25 s, and goes on after the client has closed its connection and resent the write.
Release 1.0 answered within 1.8 s, so this timeout was safe. With CONTROL=1, the client uses database 0.
"""
import reports_kit, sys
sys.path.insert(0, reports_kit.debian13() + "/usr/lib/python3/dist-packages")
import lab
from lab import *
import redis

nodes = cluster(3)
url = f"redis://app:{lab.password}@{proxy(nodes)}/{0 if CONTROL else 1}"
store = redis.Redis(**redis.connection.parse_url(url), socket_timeout=3)
store.set("sales", 0)
for node in nodes[:2]:
    node.signal(signal.SIGSTOP)
timer = threading.Timer(4.5, lambda: [node.signal(signal.SIGCONT) for node in nodes[:2]])
timer.start()
try:
    print("redis-py", redis.__version__, "got", store.incr("sales"))
except redis.RedisError as error:
    print("redis-py", redis.__version__, "got", error)
timer.join()
until(lambda: all(n.ready() for n in nodes), 20) or give_up("the cluster did not recover")
time.sleep(2)
runs = int(store.get("sales"))
finish([f"one INCR ran {runs} times"] * (runs > 1))
