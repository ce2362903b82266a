#!/usr/bin/python3
"""`tappet changes` reports no gap for a feed that was declared and deleted while it was down, even if that feed has been declared again.

The ledger is stopped for a moment. Meanwhile two trains each get a feed and a sale, and both feeds are deleted. The second is declared again,
with a wider prefix, as the error of FEED advises. The ledger then runs on with no error, and lacks both sales.

This breaks a promise: "It exits with an error if a feed was trimmed before it was read, or was deleted or restored" (docs/feeds.md).
In the control the ledger has seen both feeds before it stops, and so exits with an error.
"""
from lab import *

nodes = cluster(3, groups=3)
store, output = Conn(nodes[0].plain), f"{TMP}/ledger.jsonl"


def run_ledger(mark):
    """Runs the ledger until it has printed a new sale, or has exited. Returns its exit status."""
    ledger = spawn(TAPPET, "changes", "--cursor", f"{TMP}/cursor", nodes[0].url(), stdout=open(output, "a"))
    store.do("SET", "{t0}:seat:1", mark)
    until(lambda: ledger.poll() is not None or mark in open(output).read(), 10) or give_up("the ledger printed nothing")
    time.sleep(2)
    ledger.terminate()
    return ledger.wait()


def declare():
    store.pipeline(["FEED", "{t1}:feed", "PREFIX", "{t1}:seat:"], ["FEED", "{t2}:feed", "PREFIX", "{t2}:seat:"])


store.do("FEED", "{t0}:feed", "PREFIX", "{t0}:seat:")
if CONTROL:
    declare()
run_ledger("first") == 0 or give_up("the first run failed")
declare()
replies = store.pipeline(["SET", "{t1}:seat:1", "sold:k3:ann"], ["SET", "{t2}:seat:1", "sold:m8:bob"])
replies += [store.do("DEL", "{t1}:feed"), store.do("DEL", "{t2}:feed"), store.do("FEED", "{t2}:feed", "PREFIX", "{t2}:")]
replies == ["OK", "OK", 1, 1, "OK"] or give_up(f"the writes got {replies}")
status = run_ledger("second")

missing = [sale for sale in ("sold:k3:ann", "sold:m8:bob") if sale not in open(output).read()]
finish([f"the ledger lacks {missing}, and reported no gap"] if missing and status == 0 else [], "the ledger has the sales, or has reported the gap")
