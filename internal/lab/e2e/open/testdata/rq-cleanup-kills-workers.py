#!/usr/bin/python3
"""RQ's own housekeeping ends its workers, once a queue finishes some 40 jobs a second.

By default RQ keeps a finished job for 500 s, and every 600 s a worker removes the older ones with one ZREMRANGEBYSCORE.
This script gives the registry the entries that it has at that moment, and starts a worker with its defaults. The command passes the limit on work,
so the worker quits with an unhandled exception, and nothing is removed.
It needs Debian's python3-rq. With CONTROL=1, the registry is that of 10 jobs a second.
"""
import lab
from lab import *
import redis, rq, rq.registry

rate = 10 if CONTROL else int(os.environ.get("RATE", 40))
nodes = cluster(3)
url = f"redis://app:{lab.password}@{proxy(nodes)}/1"
store = redis.Redis.from_url(url)
queue = rq.Queue(connection=store)
registry, now = rq.registry.FinishedJobRegistry(queue=queue).key, int(time.time())
for expiry in range(now - 600, now + 500, 10):
    store.zadd(registry, {str(uuid.uuid4()): expiry for _ in range(10 * rate)})
worker = spawn(sys.executable, "-c", "from rq.cli import main; main()", "worker", "-u", url, stdout=open(f"{TMP}/rq.log", "w"), stderr=subprocess.STDOUT)
queue.enqueue("os.mkdir", f"{TMP}/done")
until(lambda: os.path.exists(f"{TMP}/done") or worker.poll() is not None, 30) or give_up("the worker neither ran the job nor ended")
print(*[line for line in open(f"{TMP}/rq.log") if re.search("quitting|^redis.exceptions", line)], f"The registry has {store.zcard(registry)} entries.", sep="")
finish(["the worker quit without running its job"] * (not os.path.exists(f"{TMP}/done")))
