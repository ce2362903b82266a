#!/usr/bin/python3
"""FLUSHDB of database 0 runs at a plain address, which is killed with the reply unsent. Another client sees that the keys are gone, and writes a new one.
The first then resends at another node. The new key must stay. With CONTROL=1 all this is in database 4. WHAT=FLUSHALL tries that. HOW=proxy resends to one proxy after a stall."""
from resend_kit import *
nodes = cluster(3, groups=4); select = ("SELECT", 4 * CONTROL)
do = lambda *words: Conn(nodes[1].plain).pipeline(select, words)[1]
do("SET", "old", 1)
def between():
    until(lambda: do("GET", "old") is None, 1) or give_up("the first flush did not run")
    do("SET", "new", 1) == "OK" or give_up("could not write")
n, said = trial(os.environ.get("HOW", "kill"), nodes, dict(flush=([select, (os.environ.get("WHAT", "FLUSHDB"),)], lambda at: 2 - do("EXISTS", "new"))), between)["flush"]
finish([f"the resent flush ran again, said {said[1]}, and removed a key that was written after the first"] * (n > 1), f"the copy got {said[1]}")
