#!/usr/bin/python3
"""An interrupted `tappet recover --accept-loss` that is run again also gives up a survivor that is only restarting, without asking.

Of five nodes, n5 is behind, and n1, n2 and n3 are lost. The operator reads a plan that gives up those three and goes on from the
logs of n4, which has every sale. The command is interrupted once it has fenced the three, and docs/recovery.md says to run it again.
At that moment n4 is down for a restart. The second run gives it up for good, and goes on from the old logs of n5. So the sales are
lost under a plan that nobody accepted, and n4 exits with status 3 when it comes back.

 The script passes if the second run refuses or waits, and a third, with n4 back, keeps every sale.
With CONTROL=1, n4 is back before the second run.
"""
from operator_kit import *

nodes = new_cluster(range(1, 6))
lost, current, behind = nodes[:3], nodes[3], nodes[4]
kill(behind)
until(lambda: tappet("status", current.addr)[0] == 0, 20)
sold = write(current.plain, seats(1000))
time.sleep(1)
kill(*lost)
behind.start()
newcomers = [join(i, current, behind) for i in (6, 7)]
until(lambda: tappet("recover", behind.url())[1].count("joins the cluster") == 2, 30) or give_up("there was no plan")
print("the plan that was accepted:", re.search("These nodes are given up[^.]*", tappet("recover", behind.url())[1])[0])

first = spawn(TAPPET, "recover", "--accept-loss", behind.url(), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
while not (saved_map(current).get("lost") or saved_map(behind).get("lost")):
    first.poll() is None or give_up("the first run ended")
    time.sleep(0.002)
first.kill()
time.sleep(2)
any(g.get("commits") for g in overview(behind)["groups"][-5:]) and give_up("the first run was interrupted too late")

current.stop()
if CONTROL:
    current.start()
time.sleep(3)
status, said = recover(behind, "--accept-loss", patience=10)
print(f"the second run exits {status}:", *re.findall("These nodes are given up[^.]*", said) or [said[-300:]])
if not CONTROL:
    current.start()
    time.sleep(3)
    print("n4 is started again, and its exit status is", current.p.poll())
if status != 0:
    recover(behind, "--accept-loss")
settled(behind) or give_up("the cluster did not settle")
gone = missing(behind.plain, sold)
finish([f"{len(gone)} of {len(sold)} acknowledged sales are gone, although the plan that was accepted kept them"] if gone else [])
