#!/usr/bin/python3
"""A forwarded flush with a negative last slot empties a copy that is being staged, so a merge loses keys of a group that was never flushed.

One group has 60 MB in a slot that a merge is moving. An administrator's connection sends `BATCH` with the command `slots-flush -1` for a low
slot of the group that is taking it. The check of ownership loops zero times, and the flush then covers every later slot, the staged ones included. The
handoff ends as if the copy were whole. Only a program that builds its own BATCH can send this.

That would lose acknowledged writes. An error passes. With CONTROL=1, the last slot is 16383, and the flush is refused or deletes only its own group's keys.
"""
from operator_kit import *

node, = nodes = new_cluster([1])
tappet("split", "--groups", 40, node.url())[0] == 0 and settled(node) or give_up("the split failed")
tag = next("{%s}" % k for k in seats(99999) if slot(k) > 16370)
values = write(node.plain, {f"{tag}:{i}": "v" * 4000 for i in range(15000)})
pack = lambda *words: bytes([len(words)]) + b"".join(bytes([len(w)]) + w for w in words)
c, status = Conn(node.addr), overview(node)
lows = {group_of(status, k)["id"]: k for k in seats(999) if slot(k) < 16000}
order_merges(nodes)


def handoff():
    return next((h for h in saved_map(node).get("handoffs") or [] if h.get("version") and h["first"] <= slot(tag) <= h["last"]), None)


until(handoff, 30) or give_up("the large slot did not move")
h = handoff()
time.sleep(0.1)
reply = c.do("BATCH", lows[h["to"]], 0, pack(b"slots-flush", b"16383" if CONTROL else b"-1"))
there = Conn(node.addr).do("EXISTS", *values)  # The reply to a BATCH has several parts, so its connection is not used again.
print(f"the flush of group {h['to']} got {reply!r}, and afterwards group {h['group']} still served {there} keys")
there == len(values) or give_up("the flush came after the handoff")
until(lambda: not handoff(), 30) or give_up("the handoff did not end")
gone = missing(node.plain, values)
finish([f"the handoff then lost {len(gone)} of {len(values)} keys"] * bool(gone))
