#!/usr/bin/python3
"""At the memory limit, commands that only remove data get OOM if their key is borrowed.

The script fills a cluster, and then sends transactions that delete a job's key and remove the job from a stream or a list in another
group, with XACK, XDEL, XTRIM or LTRIM. Those with XDEL, XTRIM and a large LTRIM get "OOM ... reads and deletes still work".
The manual promises that deletes go on, and docs/queues.md names XDEL and XTRIM. With CONTROL=1 all the keys have one tag.
"""
from across_kit import *

nodes = cluster(3, memory="32MiB")
c, (home, queue, _), faults = Conn(proxy(nodes)), tags(nodes), []
stream, items = queue + ":stream", queue + ":list"
must(c.pipeline(*[["XADD", stream, f"{i}-0", "job", i] for i in range(1, 21)], ["XGROUP", "CREATE", stream, "g", 0],
                ["XREADGROUP", "GROUP", "g", "w", "STREAMS", stream, ">"], ["RPUSH", items, *range(6000)]))
filler = itertools.count()


def fill():
    refused = 0
    while refused < 30:
        refused = refused + 1 if str(c.do("SET", f"fill{next(filler)}", "x" * 200_000)).startswith("OOM") else 0
        time.sleep(0.03 * bool(refused))


for command in ["XACK", stream, "g", "1-0"], ["XDEL", stream, "1-0"], ["XTRIM", stream, "MAXLEN", 5], ["LTRIM", items, 0, 99]:
    fill()
    reply = transact(c, ["DEL", (queue if CONTROL else home) + ":job"], command)
    print(command[0], "got", reply)
    if str(reply).startswith("OOM"):
        faults.append(f"{command[0]} got OOM")
    else:
        must(reply)
finish(faults)
