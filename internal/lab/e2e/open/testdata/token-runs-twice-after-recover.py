#!/usr/bin/python3
"""After `tappet recover`, a write that is resent with its token is applied a second time in a group that never lost anything.

Ten nodes form two cells. A transaction with a token books a seat in one cell, and charges 100 to an account in the other. The seat's cell is then
lost, but for one node that had died just before. `recover --accept-loss` founds its groups again, and says that a write across groups "may lose
only its part in these". The client sends the transaction again with the same token. The account, whose group had its majority throughout, is charged twice.

This breaks a promise (all attempts with one token are applied at most once). UNCERTAIN, as after a restore, passes.
With CONTROL=1, the survivor stays up, so it has the record of the token.
"""
from operator_kit import *

nodes = new_cluster(range(1, 11))
kept, (survivor, *lost) = cells(nodes)
settled(kept[0])
seat = next(k for k in seats(99) if leader(nodes, k) not in kept)
account = next(k for k in seats(99, "account") if leader(nodes, k) in kept)
if not CONTROL:
    kill(survivor)
insist(kept[0].plain, "GET", seat)
once, began = token(), time.time()


def book():
    for _ in range(10):
        reply = Conn(kept[0].plain).pipeline(["MULTI"], ["SET", seat, "sold"], ["INCRBY", account, 100], ["ONCE", seat, once, "EXEC"])[-1]
        if not str(reply).startswith("NOTDONE"):
            break
    return reply


print("the first attempt:", first := book())
first == ["OK", 100] and insist(kept[0].plain, "GET", account) == "100" or give_up("the booking failed")
time.sleep(0.3)
kill(*lost)
if not CONTROL:
    survivor.start()
time.sleep(float(os.environ.get("WAIT", 0)))
status, said = recover(kept[0], "--accept-loss")
status == 0 or give_up(said)
insist(kept[0].plain, "GET", seat)
print(f"the same token, {time.time() - began:.0f} s later:", repr(book()))
charged = insist(kept[0].plain, "GET", account)
finish([f"one token charged the account {charged}, and not 100"] * (charged != "100"))
