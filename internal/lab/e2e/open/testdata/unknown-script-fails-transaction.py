#!/usr/bin/python3
"""Through the proxy, one EVALSHA of an unknown script makes EXEC fail as a whole. Valkey and a cluster address run the other commands.

This breaks "Transactions, WATCH, scripts and subscriptions work as on one Redis" (docs/clients.md), and "A command fails while it runs:
its error is one of the replies. The others take effect, as in Redis" (docs/transactions.md). The control uses the cluster address.
"""
from lab import *

nodes = cluster(3, groups=3)
commands = ["MULTI"], ["SET", "seat", "ann"], ["EVALSHA", "a" * 40, 1, "seat"], ["EXEC"], ["GET", "seat"]
got = Conn(leader(nodes, "seat").addr if CONTROL else proxy(nodes)).pipeline(*commands)[-2:]
wanted = Conn(valkey(), login=False).pipeline(*commands)[-2:]
finish([f"EXEC and GET replied {got}, where Valkey replies {wanted}"] if not isinstance(got[0], list) or got[1] != wanted[1] else [])
