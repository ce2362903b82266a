#!/usr/bin/python3
"""The same script gives different replies, according to what another client's script did before it.

KEYS and ARGV are emptied and used again, but they keep their size and their dead keys. The first script clears its second argument, and then unpacks the rest.
Valkey always gives "c". Tappet gives nothing once any script has had more arguments. The second asks whether an earlier script used a name in its own ARGV.
With CONTROL=1 the other client sends nothing.
"""
from commands_kit import *

node, faults = single(), []
c, other = Conn(node.addr), Conn(node.addr)
for own, others in (
    (["EVAL", "ARGV[2] = nil return {unpack(ARGV, 3)}", 1, "k", "a", "b", "c"], ["EVAL", "return 1", 1, "k", *"abcdefgh"]),
    (["EVAL", "return tostring((pcall(next, ARGV, 'secret')))", 1, "k"], ["EVAL", "ARGV.secret = 1 ARGV.secret = nil", 1, "k"]),
):
    before = c.do(*own)
    CONTROL or other.do(*others)
    after = c.do(*own)
    print(f"{own[1]!r} gave {before!r}, and then {after!r}")
    if before != after:
        faults.append(f"{own[1]!r} depends on another client's script")
finish(faults)
