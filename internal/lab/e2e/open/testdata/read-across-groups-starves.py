#!/usr/bin/python3
"""At round trips of 200 ms, a read of two keys in different groups never succeeds while one client keeps writing the second key.

Nothing fails here. The nodes reach each other through relays that add 100 ms each way, which is half of what the guarantees allow.
One client sends INCR to a key, one at a time. An MGET of another key and that one peeks twice in vain before it borrows, which takes
about 13 round trips and so over its 1.8 s. Each resend begins again, so every attempt gets TRYAGAIN. A transaction that reads the same
keys and also writes is served in 0.6 s. That breaks a promise (a majority serves at round trips of up to 400 ms) for requests across groups.
With CONTROL=1 the client writes to a third key.
"""
from record_kit import *

nodes = far_cluster(float(os.environ.get("DELAY", .1)))
home = leader(nodes, "seat")
left = next(key for key in (f"left{i}" for i in range(99)) if leader(nodes, key) is not home)
writer, reader, stop = Conn(leader(nodes, left).addr), Conn(home.addr), threading.Event()


def keep_writing():
    while not stop.is_set():
        writer.do("INCR", "{%s}:other" % left if CONTROL else left)


writing = threading.Thread(target=keep_writing, daemon=True)
writing.start()
failed = {"read": 0, "write": 0}
for _ in range(8):
    for kind, commands in ("read", [["MGET", "seat", left]]), ("write", [["MULTI"], ["INCR", "seat"], ["MGET", "seat", left], ["EXEC"]]):
        began, reply = time.time(), reader.pipeline(*commands)[-1]
        print(f"the {kind} took {time.time() - began:.1f} s: {str(reply)[:70]}")
        str(reply).startswith("MOVED") and give_up("a leader has changed")
        failed[kind] += isinstance(reply, Error)
        time.sleep(.3)
stop.set()
writing.join()
finish([f"{failed['read']} of 8 reads failed, and {failed['write']} of 8 writes of the same keys"] * (failed["read"] > 1))
