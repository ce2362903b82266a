"""Uses a lock library and a rate limiter until its input ends. See libraries_test.go."""

import contextlib
import logging
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from time import monotonic_ns as now, sleep

import limits
import redis

logging.disable()  # The cluster client logs every redirection.
mode, addr = sys.argv[1:]
store = (redis.RedisCluster if mode == "cluster" else redis.Redis).from_url("redis://" + addr)
scheme = "redis+cluster://" if mode == "cluster" else "redis://"
storage = limits.storage.storage_from_string(scheme + addr)  # The limiter keeps only a weak reference to it.
limiter = limits.strategies.MovingWindowRateLimiter(storage)
ended, printing = threading.Event(), threading.Lock()


def say(*words):
    with printing:
        print(*words)


def lock():
    asked, held = now(), store.lock("lock", timeout=1)
    if held.acquire(blocking=False):
        got = now()
        sleep(0.002)
        say("held lock", asked, got, now())
        held.release()


def enter():
    asked = now()
    key = f"python:{asked // 500_000_000}"
    say("admitted" if limiter.hit(limits.parse("5/hour"), key) else "refused", key, asked, 0, 0)


def repeat(step):
    while not ended.wait(0.005):
        with contextlib.suppress(Exception):
            step()


with ThreadPoolExecutor(4) as pool:
    pool.map(repeat, [lock, lock, enter, enter])
    sys.stdin.read()
    ended.set()
