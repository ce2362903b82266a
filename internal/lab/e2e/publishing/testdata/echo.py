"""Usage: echo.py cluster|plain ADDRESS NAME. It does what echo.mjs does, with redis-py, which has no shard channels before 5.0."""
import os
import sys
import threading

import redis

mode, address, name = sys.argv[1:]
host, port = address.split(":")
store = (redis.RedisCluster if mode == "cluster" else redis.Redis)(host=host, port=int(port), decode_responses=True)
threading.Thread(target=lambda: (sys.stdin.read(), os._exit(0))).start()

subscriber = store.pubsub(**{"host": host, "port": int(port)} if mode == "cluster" else {})
subscriber.subscribe("ping")
subscriber.psubscribe("p?ng")
for message in subscriber.listen():
    if kind := {"message": "channel", "pmessage": "pattern"}.get(message["type"]):
        try:
            store.publish("echo", f"{name}/{kind} {message['data']}")
        except redis.RedisError as error:
            print(error, file=sys.stderr)
