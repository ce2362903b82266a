#!/usr/bin/python3
"""A restored second has one client's later write, and lacks its earlier one.

A Redis Cluster client sets `paid` and, once that is acknowledged, `ticket`, in groups with different leaders. For half a second the
ticket's leader does not hear the leader of group 0, so its mark comes late. With no such delay the window is about a millisecond.
The script restores the cuts, and finds one in which the ticket is ahead. The cluster never had that state.

A time that the restore calls loose is passed over, but most must not be. With CONTROL=1, both keys are in one group.
"""
from archive_kit import *

nodes = new_cluster([1, 2, 3], groups=6)
start_archive(nodes[0])
status = overview(nodes[0])
sealer = leading(nodes, status, status["groups"][0])
entry, far = [n for n in nodes if n is not sealer]
led_by = lambda node: next(g["id"] for g in status["groups"][1:] if leading([node], status, g))
keys = key_in(status, led_by(entry), "paid"), key_in(status, led_by(entry if CONTROL else far), "ticket")
till, desk, count = Conn(entry.addr), Conn((entry if CONTROL else far).addr), itertools.count(1)


def sell(seconds):
    end = time.time() + seconds
    while time.time() < end and (n := next(count)):
        till.do("SET", keys[0], n) == "OK" and desk.do("SET", keys[1], n)


for _ in range(4):
    deafen(far, sealer), sell(0.5), heal(), sell(1.5)
archived()
loose = 0
for when in sorted({seconds_of(when) for when, _ in history(keys[0])})[1:20]:
    status, said, values = restored(lambda node: many(node.plain, [("GET", k) for k in keys]), "--at", stamp(when + 0.0004), PLACE)
    if status == 3 and "is loose" in said:
        loose += 1
        continue
    paid, ticket = (int(n or 0) for n in values)
    ticket > paid and finish([f"a restore has payment {paid} and ticket {ticket}"])
print(loose, "times are loose")
finish([f"{loose} times are loose"] * (loose > 4))
