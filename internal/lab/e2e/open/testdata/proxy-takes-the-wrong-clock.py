#!/usr/bin/python3
"""After a restart, the proxy dates its own tokens by the one wrong clock of three, and then answers UNCERTAIN because they are too old.

One node's wall clock is an hour behind, by the node's own --unsafe-faults. Stock clients send INCR through the proxy, with no tokens,
while all nodes, which use --leases, are restarted a few times. Some writes get "UNCERTAIN this token is too old to be remembered ... check the client's clock"
within a second of being sent. That breaks a promise (tokens carry the time that the nodes agree on). With CONTROL=1 every clock is right.
"""
from lab import *

json.dump({"Serial": 1, "WallStep": 0 if CONTROL else -3600 * 10**9}, open(f"{TMP}/faults", "w"))
join = "--join", "10.77.0.1:9001,10.77.0.2:9001", "--leases"
nodes = found([Node(1, *join, "--unsafe-faults", f"{TMP}/faults"), Node(2, *join), Node(3, *join)])
address, stop, replies = proxy(nodes), threading.Event(), []


def write(i):
    c = Conn(address)
    while not stop.wait(.3):
        replies.append(c.do("INCR", f"k{i}"))


writers = [threading.Thread(target=write, args=[i], daemon=True) for i in range(60)]
for t in writers:
    t.start()
    time.sleep(.01)
for _ in range(8):
    time.sleep(3)
    for n in nodes:
        n.stop()
    for n in nodes:
        n.start()
time.sleep(3)
stop.set()
for t in writers:
    t.join()
refused = [r for r in replies if isinstance(r, Error) and "this token" in r]
print(sum(isinstance(r, Error) for r in replies), "of", len(replies), "writes got an error", *refused[:1])
finish([f"{len(refused)} writes were refused for the time in the proxy's own token"] * bool(refused))
