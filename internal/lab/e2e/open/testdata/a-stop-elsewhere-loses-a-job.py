#!/usr/bin/python3
"""B3623, B3801: behind a load balancer, a worker's subscription is at one address and its BRPOP at another. The first is stopped. As Celery does,
the worker then closes its other connection unread, and a job arrives just before that. PROXIES=1 uses two proxies. CONTROL=1 pushes the job after the close."""
from forwarder_kit import *
nodes = cluster(3, groups=2)
if os.environ.get("PROXIES"):
    other, first, stopped = proxy(nodes, port=6381), proxy(nodes), proxy_process()
else:
    other, first, stopped = nodes[1].plain, nodes[0].plain, nodes[0].p
subscriber, worker, producer = in_database(first), in_database(other), in_database(other)
subscriber.do("SUBSCRIBE", "pidbox")
worker.send(["BRPOP", "jobs", 30])
time.sleep(.5)
stopped.send_signal(signal.SIGTERM)
try:
    give_up(f"the subscriber got {subscriber.read()}")
except ConnectionError:
    noticed = time.time()
CONTROL and (worker.close(), time.sleep(.3))
producer.do("LPUSH", "jobs", "job") == 1 or give_up("the push failed")
time.sleep(.1)
worker.close()
time.time() - noticed < .7 or give_up("the worker was held up")
finish(["the job is nowhere"] * (not until(lambda: producer.do("LLEN", "jobs") == 1, 5)))
