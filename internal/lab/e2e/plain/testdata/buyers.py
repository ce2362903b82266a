"""Buyers that use redis-py with its default settings, until their input ends. See stock_test.go."""

import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import redis

store = redis.Redis.from_url(sys.argv[1])
ended, printing = threading.Event(), threading.Lock()


def show(reply):
    if isinstance(reply, Exception):
        return "-" + str(reply).split()[0]
    if reply is None:
        return "nil"
    return "OK" if reply is True else str(int(reply))


def buy(who):
    while not ended.is_set():
        seat = f"seat:{time.time_ns() // 2_000_000}"
        began = time.monotonic()
        pipe = store.pipeline(transaction=False)
        replies = pipe.set(seat, who, nx=True).get(who).incr(who).incr(who).get(who).execute(raise_on_error=False)
        millis = round(1000 * (time.monotonic() - began))
        with printing:
            print(who, millis, seat, *map(show, replies))


with ThreadPoolExecutor(8) as pool:
    buyers = [pool.submit(buy, f"redis-py:{i}") for i in range(8)]
    sys.stdin.read()
    ended.set()
    for buyer in buyers:
        buyer.result()
