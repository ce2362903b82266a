#!/usr/bin/python3
"""One block of a single node's snapshot goes bad, and no longer keeps what is written to it. The script plays the drive,
by keeping that file open and spoiling the same place in it again and again.

Scrubbing finds the damage, and the node says that it "has replaced a damaged file". But it has written the new snapshot
over the same blocks, or keeps them for the next one. So a start soon afterwards finds a damaged snapshot, and the data is gone.
This breaks a promise: nodes replace damaged files from memory. With CONTROL=1 the block is spoiled only once.
"""
import glob
from lab import *

node, = cluster(1, "--log-bytes", "1MiB", groups=1)


def write(count):
    for i in range(count):
        ask(node.addr, "SET", f"seat:{i % 100}", "x" * 1000) == "OK" or give_up("a write failed")


def snapshot():
    return max(glob.glob(f"{node.dir}/store/1-*.snapshot"), key=lambda path: int(re.findall(r"\d+", path)[-1]))


def spoil():
    while True:
        os.pwrite(bad, b"rot", 20)
        os.fsync(bad)
        if CONTROL:
            return
        time.sleep(0.05)


write(400)
time.sleep(1)
write(1)
bad = os.open(snapshot(), os.O_WRONLY)
threading.Thread(target=spoil, daemon=True).start()
tappet("config", node.url(), "scrub-every", "5s")
until(lambda: "has replaced a damaged file" in node.log(), 30) or give_up("scrubbing replaced nothing")
tappet("config", node.url(), "scrub-every", "default")
print(*[line[:250] for line in node.log().splitlines() if "damaged" in line], sep="\n")

saved = set(glob.glob(f"{node.dir}/store/*.snapshot"))
while set(glob.glob(f"{node.dir}/store/*.snapshot")) <= saved:
    write(10)
time.sleep(1)
print("before the restart, tappet status exits", tappet("status", node.url())[0])
node.stop(signal.SIGTERM)
node.start()
until(lambda: not node.alive() or node.ready(), 15)
finish([] if node.ready() else ["the node does not start again: " + node.log().splitlines()[-1]])
