#!/usr/bin/python3
"""After a restart, the plan of `tappet recover` says that a survivor's log "has 0 keys", although it has them all.

A cluster sells 1,000 seats. All five nodes then lose power, and two come back. Their logs have the sales, but their disks do not
say that those were committed, and the plan counts only what has been applied. An operator decides by that plan whether to accept the
loss, or to go back to a backup. The script compares the plan's count with the keys that are there once the plan has been carried out.

This breaks a promise, by which the plan says what the command would do (docs/recovery.md). A plan that gives no count passes.
With CONTROL=1, the survivors are not restarted.
"""
from operator_kit import *

nodes = new_cluster(range(1, 6))
lost, survivors = nodes[:3], nodes[3:]
settled(nodes[0])
time.sleep(3)
sold = write(nodes[0].plain, seats(1000))
time.sleep(1 if CONTROL else 0.2)
kill(*lost, *[] if CONTROL else survivors)
for n in [] if CONTROL else survivors:
    n.start()
join(6, *survivors)
until(lambda: "joins the cluster" in tappet("recover", survivors[0].url())[1], 30) or give_up("there was no plan")

status, said = recover(survivors[0], "--accept-loss")
status == 0 and settled(survivors[0]) or give_up("the recovery failed: " + said)
print(brief("\n".join(re.findall(r"^Group .* log .*", said, re.M))))
counts, there = [int(n) for n in re.findall(r"has (\d+) keys", said)], len(sold) - len(missing(survivors[0].plain, sold))
print(f"the plan counts {sum(counts)} keys, with none in {counts.count(0)} groups, and afterwards there are {there}")
finish([f"the plan said {sum(counts)} keys of logs that had {there}"] if counts and sum(counts) != there else [])
