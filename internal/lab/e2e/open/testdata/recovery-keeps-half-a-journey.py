#!/usr/bin/python3
"""After `tappet recover`, one group has its part of a transaction, and another does not.

Ten nodes form two cells. A transaction books a seat in one cell, and charges an account in the other. The seat's cell is then lost,
but for one node that had died just before. The recovered cluster has the charge without the seat.

With CONTROL=1, the survivor stays up, so it has its part.
"""
from operator_kit import *

nodes = new_cluster(range(1, 11), groups=6)
kept, (survivor, *lost) = cells(nodes)
settled(kept[0])
seat = next(k for k in seats(99) if leader(nodes, k) not in kept)
account = next(k for k in seats(99, "account") if leader(nodes, k) in kept)
if not CONTROL:
    kill(survivor)
insist(kept[0].plain, "GET", seat)
insist(kept[0].plain, "MSET", seat, "sold", account, "charged") == "OK" or give_up("the booking failed")
insist(kept[0].plain, "GET", account)
time.sleep(1)
kill(*lost)
if not CONTROL:
    survivor.start()
status, said = recover(kept[0], "--accept-loss")
status == 0 or give_up(said)
parts = [insist(kept[0].plain, "GET", key) for key in (seat, account)]
any(isinstance(part, Error) for part in parts) and give_up(f"the reads gave {parts}")
finish([f"the seat and the account are {parts}"] * (parts.count(None) == 1))
