#!/usr/bin/python3
"""The documented upgrade from 1.2.0 stops the writes of a cluster that has the default limit on memory, from the first node's restart.

The script plays containers of 5 GiB: in its own mount namespace it covers the cgroup's files with copies, so no real limit changes.
Release 1.2.0 allows 1,820 MiB there, and is filled to 1,600. NODES=3 keeps the files in memory, and takes about 15 GiB. RELEASE must name a build of it. With CONTROL=1, the nodes are restarted with 1.2.0 again.
"""
from lab import *

v1 = re.search(r"^\d+:[^:]*\bmemory\b[^:]*:(.*)", groups := open("/proc/self/cgroup").read(), re.M)
mount = sh("findmnt -n -o TARGET " + ("-t cgroup -O memory" if v1 else "-t cgroup2")).split()[0]
sh(f"mount -t tmpfs copies {mount}")
os.makedirs(folder := mount + (v1 or re.search("^0::(.*)", groups, re.M))[1], exist_ok=True)
size, data, count = int(os.environ.get("CONTAINER", 5120)) << 20, int(os.environ.get("DATA", 1600)) << 20, int(os.environ.get("NODES", 1))
for name, text in ("memory.max", size), ("memory.limit_in_bytes", size), ("memory.stat", f"hierarchical_memory_limit {size}"):
    open(f"{folder}/{name}", "w").write(f"{text}\n")
if count > 1:
    sh(f"mount -t tmpfs -o size=11G files {TMP}")
def without_limit(*words, **options):
    i = words.index("--memory-bytes")
    return spawn(*words[:i], *words[i + 2:], **options)
import lab; lab.spawn = without_limit
nodes = cluster(count, groups=8, binary=os.environ["RELEASE"])
limit = lambda n: int(float(re.search(r"^tappet_data_limit_bytes (\S+)", n.http("/metrics")[1], re.M)[1])) >> 20
c, value = Conn(nodes[0].plain, 30), "x" * 500000
for i in range(data // len(value)):
    until(lambda: c.do("SET", f"pad:{i}", value) == "OK", 20) or give_up("could not fill")
sells = lambda n: [ask(n.plain, "SET", f"seat:{i}", time.time()) for i in range(40)]
set(sells(nodes[0])) == {"OK"} or give_up("1.2.0 refuses writes")
first, before = nodes[0], limit(nodes[0])
first.stop(15)
first.binary = first.binary if CONTROL else TAPPET
first.start()
until(lambda: ask(first.plain, "EXISTS", "seat:0") == 1, 90) or give_up("the node did not come back")
time.sleep(8)
refused = [r for r in sells(nodes[-1]) if r != "OK"]
print(f"{data >> 20} MiB of data; the limit was {before} MiB, and is {limit(first)}; /readyz says {first.http('/readyz')}")
finish([f"after one node of {count} was restarted, {len(refused)} of 40 sales got {refused[:1]}"] * bool(refused))
