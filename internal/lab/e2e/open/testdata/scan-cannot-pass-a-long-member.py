#!/usr/bin/python3
"""A scan with a pattern can never get past one long member, so it never finds the others.

A sorted set has a job of 600 KB among 200 short ones, and the pattern has 60 bytes. Both are within the limits. But a match is charged at its worst case,
which is more than a request may do, so ZSCAN gets ERR at the same cursor every time, even with COUNT 1. With CONTROL=1 the long job has 60 KB.
"""
from commands_kit import *

c, pattern = Conn(single().addr), "*Harrowgate::Bookings::Notifications::SendTicketByEmailJob2*"
c.do("ZADD", "retry", 0, "x" * (60_000 if CONTROL else 600_000), *[w for i in range(200) for w in (i, f"{pattern[1:-1]}:{i}")])
cursor, found = 0, 0
while cursor != "0":
    reply = c.do("ZSCAN", "retry", cursor, "MATCH", pattern, "COUNT", 1)
    if isinstance(reply, Error):
        finish([f"the scan is stuck after {found} of 200 members: {reply}"])
    cursor, found = reply[0], found + len(reply[1]) // 2
finish([f"the scan found {found} of 200 members"] * (found != 200))
