#!/usr/bin/python3
"""Many shapes of pipeline are under way at one planned stop. A client that lacks any reply resends all, as go-redis and redis-rb do."""
from forwarder_kit import *
nodes = cluster(3, groups=4)
enc = lambda *cs: b"".join(b"*%d\r\n" % len(c) + b"".join(b"$%d\r\n%s\r\n" % (len(str(w)), str(w).encode()) for w in c) for c in cs)
I, B = lambda k: ("INCR", k), lambda k: ("BLPOP", k + "l", 3)
whole = lambda *cs: (len(cs), [enc(*cs)], 0)
def link(*cs):
    b = enc(*cs)
    return len(cs), [b[i:i + 1448] for i in range(0, len(b), 1448)], .01
shapes = dict(
    together=lambda k: whole(I(k), B(k)), gap20=lambda k: (2, [enc(I(k)), enc(B(k))], .02), gap100=lambda k: (2, [enc(I(k)), enc(B(k))], .1),
    slow_reads=lambda k: link(I(k), *[("GET", f"seat:{i}") for i in range(11000)]), slow_writes=lambda k: link(I(k), *[("SET", f"{{{k}}}", i) for i in range(6000)]),
    link_wait=lambda k: link(I(k), *[("GET", f"seat:{i}") for i in range(3000)], B(k)),
    xread=lambda k: whole(I(k), ("XREAD", "BLOCK", 3000, "STREAMS", k + "s", "$"), ("GET", k)), multi=lambda k: whole(("MULTI",), I(k), ("EXEC",), B(k), ("GET", k)),
    eval=lambda k: whole(("EVAL", "return redis.call('incr',KEYS[1])--" + k, 1, k), B(k), B(k)), keyless=lambda k: whole(("EVAL", "return redis.call('incr',ARGV[1])", 0, k), B(k)),
    tx_behind=lambda k: whole(I(k), B(k), ("MULTI",), I(k + "x"), ("EXEC",)), dbsize=lambda k: whole(I(k), *[("DBSIZE",)] * 4000), blmove=lambda k: whole(I(k), ("BLMOVE", "{m}a", "{m}b", "LEFT", "LEFT", 3)),
    select=lambda k: whole(I(k), ("PING",), ("CLIENT", "SETNAME", "x"), B(k)), sub=lambda k: whole(("HELLO", 3), I(k), ("SUBSCRIBE", k), B(k)),
    wait_first=lambda k: whole(("BLPOP", k + "l", .3), I(k), B(k)), quit=lambda k: whole(I(k), B(k), ("QUIT",)))
def attempt(addr, db, shape):
    count, pieces, gap = shape
    c, replies = in_database(addr, db, 15), []
    try:
        for p in pieces:
            c.socket.sendall(p), time.sleep(gap)
        while len(replies) < count:
            replies.append(c.read())
    except OSError:
        pass
    c.close()
    return len(replies) == count, replies
faults = []
for name, first, second, stop in ("proxy", proxy(nodes), None, lambda: restart_proxy(nodes)), ("node", nodes[0].plain, nodes[1].plain, lambda: restart(nodes[0])):
    told = {}
    def client(kind, db):
        k = f"{name}{kind}{db}"
        done, replies = attempt(first, db, shapes[kind](k))
        if not done:
            until(lambda: ask(second or first, "PING") == "PONG", 15)
            done, replies = attempt(second or first, db, shapes[kind](k))
        told[kind, db] = k, [r[:9] for r in replies if isinstance(r, Error)][:1]
    threads = [background(client, kind, db) for kind in shapes for db in (0, 1)]
    time.sleep(1)
    CONTROL or stop()
    [t.join() for t in threads]
    twice = [(w, e) for w, (k, e) in sorted(told.items()) if in_database(nodes[1].plain, w[1]).do("GET", k) == "2"]
    print(name, len(told), "pipelines; ran twice:", twice)
    faults += [f"{name}: {len(twice)} ran twice"] * bool(twice)
# The proxy is stopped while a write with unlimited patience waits for its group.
for db in 0, 1:
    c = in_database("127.0.0.1:6379", db, 20)
    c.do("INCR", "warm")
    others = [n.p for n in nodes]
    waker = background(pause, others, 6)
    time.sleep(.1), c.send(I("stalled"), B("stalled")) if db == 0 else c.send(I("stalled")), time.sleep(.3)
    began = time.time()
    proxy_process().send_signal(signal.SIGTERM)
    try: said = c.read()
    except OSError as e: said = e
    print("stalled write in database", db, "got", repr(said)[:60], "after", round(time.time() - began, 1))
    waker.join(), proxy_process().wait(), proxy(nodes)
finish(faults)
