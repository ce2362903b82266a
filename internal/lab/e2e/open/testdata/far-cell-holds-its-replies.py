"""Ten nodes in two cells, which are RTT ms apart (60). A client beside the cell without group 0 writes one key there. With the archive on, its replies are held for up to that round trip, four times a second.
CONTROL=1: the archive stays off."""
from far_kit import *
rtt = float(os.environ.get("RTT", 60)) / 1e3
nodes = cluster(10, groups=6); home, near = cells(nodes); far(near, rtt / 2); time.sleep(4)
def measure(label):
    s = overview(near[0]); g = next(g for g in s["groups"][1:] if leading(nodes, s, g) in near); k = key_in(s, g["id"]); c = Conn(leading(nodes, s, g).addr); slow = {}
    for command in "INCR", "GET":
        lat, end = [], time.time() + 4
        while (t := time.time()) < end: c.do(command, k); lat.append(time.time() - t)
        slow[command] = [l for l in lat if l > .03]; print(f"archive {label}, {command}: {len(lat)} requests, median {sorted(lat)[len(lat) // 2] * 1e3:.1f} ms, longest {max(lat) * 1e3:.0f} ms, {len(slow[command])} over 30 ms, which took {sum(slow[command]) / 4:.0%} of the time")
    return slow["INCR"]
measure("off"); CONTROL or start_archive(near[0]); time.sleep(2); slow = measure("off" if CONTROL else "on")
if not CONTROL: archived(); print("restore --verify:", [tappet("restore", "--verify", "--at", stamp(time.time() - 3 - i), PLACE)[0] for i in range(6)])
finish([f"{len(slow)} stalls in 4 s"] * (len(slow) >= 10))
