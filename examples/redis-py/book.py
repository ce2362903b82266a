"""Books a seat for each name on standard input, with redis-py.

    echo ann | python3 book.py 127.0.0.1:7001
"""

import logging
import os
import random
import secrets
import sys
import time
import uuid

from redis import ResponseError
from redis.cluster import ClusterNode, ClusterParser, RedisCluster

logging.getLogger("redis").setLevel(logging.CRITICAL)  # or every retry prints a traceback

# In order: by default, redis-py takes LOADING for a broken connection, and sends again what has run.
ClusterParser.EXCEPTION_CLASSES["LOADING"] = ResponseError


class Store(RedisCluster):
    RedisClusterRequestTTL = 2  # enough to follow a redirection; the default asks a lost leader five times


def connect():
    nodes = [ClusterNode(host, int(port)) for host, port in (a.rsplit(":", 1) for a in sys.argv[1:])]
    random.shuffle(nodes)
    password = os.environ.get("REDISCLI_AUTH")  # tappet-ID, which names the cluster
    # Within 5 s: by default, redis-py waits on a leader that has gone silent for 5 s, or for ever.
    # In order: by default, one CLUSTERDOWN makes it send a whole pipeline again, with what has run.
    # In 4.3.4 the number counts attempts. In a version where it counts repeats, give 0.
    return Store(startup_nodes=nodes, password=password, socket_timeout=0.5, socket_connect_timeout=0.5, cluster_error_retry_attempts=1)


def uuid7():
    """Unlike Python 3.14's uuid.uuid7, this follows a clock that has leapt and been set back."""
    millis = time.time_ns() // 1_000_000
    return uuid.UUID(int=millis << 80 | 7 << 76 | secrets.randbits(12) << 64 | 2 << 62 | secrets.randbits(62))


store = None


def once(command, key, *args):
    """Never twice: redis-py resends a write whose reply it missed. With one token on every attempt,
    that is harmless, and so is this loop. If it gives up, the write may or may not have happened."""
    global store
    token, deadline = str(uuid7()), time.monotonic() + 10
    while True:
        try:
            store = store or connect()
            return store.execute_command("ONCE", key, token, command, key, *args)
        except Exception:
            if time.monotonic() > deadline:
                raise
            store = None  # redis-py 4.3 breaks when it looks for a new leader, so start afresh
            time.sleep(0.05)


def confirm(seat, booking):
    """This may be repeated: if the hold is gone, it looks whether an earlier call made the sale."""
    if once("SET", seat, f"sold:{booking}", "IFEQ", f"held:{booking}"):
        return True
    return store.get(seat) == f"sold:{booking}".encode()


def book(name):
    while True:
        number = once("INCR", "{train:12}:next")
        # Sold once: each hold has an id of its own, and a sale is another value than its hold.
        seat, booking = f"{{train:12}}:seat:{number}", f"{uuid.uuid4()}:{name}"
        if not once("SET", seat, f"held:{booking}", "NX", "PX", 600_000):
            continue  # it is taken
        # Take the payment here. Give it back only if confirm says False; if it raises, confirm again.
        if not confirm(seat, booking):
            raise RuntimeError(f"the hold on {seat} has ended")
        return number


for line in sys.stdin:
    print(line.strip(), "has seat", book(line.strip()), flush=True)
