#!/usr/bin/python3
"""A node with the default limit on memory is 95% full, and takes 45,000 overwrites a second. A checkpoint, a scrub, a backup, the archive's base
and a rebuild must each finish, the process must stay within nine tenths of its container, and no write may fail.

The script plays containers of GIB. SHAPE is `one` numbered database or `many` tags. KIND is `string`, `hashes` of 100 fields, or one `hash`.
Only with NODES=3 are replicas compared, and one is rebuilt: from nothing, or with WIPE=0 after it has been down.
    FAST=1 keeps the nodes' files in memory. RATE=0 writes as fast as it can.
"""
import itertools
from storage_kit import *

env = os.environ.get
size, count, many, kind = int(float(env("GIB", 6)) * 1024) * MIB, int(env("NODES", 1)), env("SHAPE") == "many", env("KIND", "string")
rate, value = int(env("RATE", 45000)), int(env("VALUE", 100))
play_container(size)
os.mkdir(files := TMP + "/files")
if env("FAST"):
    sh(f"mount -t tmpfs -o size={env('FAST_GIB', 32)}g files {files}")
    atexit.register(lambda: run("umount", "-l", files))
nodes = found([DefaultNode(i, "--join", "10.77.0.1:9001,10.77.0.2:9001", dir=f"{files}/n{i}") for i in range(1, count + 1)] if count > 1
              else [DefaultNode(1, dir=f"{files}/n1")])
node, database = nodes[0], 0 if many else 1
tappet("config", node.url(), "scrub-every", "off")
tappet("config", node.url(), "split-groups", "off")
limit, R = metric(node, "tappet_data_limit_bytes"), "__rand_int__"

# valkey-benchmark draws all of a command's numbers from one range, so each kind has two of them.
target, key = {"string": ("'SET', p .. string.format(':%012d', i), v", f"{{{R}}}:{R}" if many else f"{R}:{R}"),
               "hashes": ("'HSET', p, string.format('%012d', i), v", f"{{{R}}}" if many else R),
               "hash": ("'HSET', 'all', p .. string.format(':%012d', i), v", "all")}[kind]
overhead = {"string": 11 + len(key.replace(R, "x" * 12)) + (value > 127), "hashes": 16 + value // 12, "hash": 30 + value // 12}[kind] + (68 if kind == "string" and value > 1024 else 0)
side = int((float(env("FULL", 0.95)) * limit / (value + overhead)) ** 0.5)
script = f"local v, p = string.rep('x', {value}), ARGV[1] for i = ARGV[2], ARGV[3] - 1 do redis.call({target}) end return 'done'"


def load_rows(rows):
    c = Conn(node.plain, 60)
    c.do("SELECT", database)
    for row in rows:
        prefix = f"{{{row:012d}}}" if many else f"{row:012d}"
        for first in range(0, side, 1000):
            until(lambda: c.do("EVAL", script, 1, prefix, prefix, first, min(side, first + 1000)) == "done", 20)


began = time.time()
threads = [threading.Thread(target=load_rows, args=(range(i, side, 4),), daemon=True) for i in range(4)]
[t.start() for t in threads]
[t.join() for t in threads]
time.sleep(1)
print(f"limit {limit / MIB:.0f} MiB, {metric(node, 'tappet_data_bytes') / limit:.1%} full, {side * side} values, loaded in {time.time() - began:.0f} s,",
      "peaks", [resident(n) // MIB for n in nodes])

command = {"string": ["SET", key], "hashes": ["HSET", key, R], "hash": ["HSET", key, f"{R}:{R}"]}[kind]
load = benchmark(node, node.plain, "--dbnum", database, "-r", side, "--duration", 3000, *["--rps", rate] * (rate > 0), "-P", 20, "-c", 8 if rate else 64, *command, "y" * value)
faults, waits, spilled, ended = [], [], [0], threading.Event()


def spill_bytes(n):
    total = 0
    for fd in os.listdir(folder := f"/proc/{n.p.pid}/fd"):
        try:
            total += os.stat(f"{folder}/{fd}").st_size if "spill" in os.readlink(f"{folder}/{fd}") else 0
        except OSError:
            pass
    return total


def watch():
    c = Conn(node.plain, 30)
    c.do("SELECT", database)
    for i in itertools.takewhile(lambda _: not ended.is_set(), itertools.count()):
        asked = time.time()
        if (reply := c.do("SET", "{000000000000}:probe", i)) != "OK":
            faults.append(f"a write got {reply[:20]}")
        if i % 100 == 0:  # With writes across groups, a backup freezes them all at once.
            c.do("MSET", "{000000000001}:journey", i, "{000000000002}:journey", i, "{a}", i)
            spilled[0] = max(spilled[0], spill_bytes(node))
        waits.append(time.time() - asked)
        time.sleep(0.005)


def phase(name, finishes):
    if name not in env("PHASES", name):
        return
    began, written, spilled[0] = time.time(), metric(node, "tappet_plain_commands_total"), 0
    waits.clear()
    finishes() or faults.append(f"the {name} did not finish")
    took, slowest = time.time() - began, sorted(waits) or [0]
    print(f"{name}: {took:.0f} s, {(metric(node, 'tappet_plain_commands_total') - written) / took:.0f} writes a second,",
          f"p99 {slowest[len(slowest) * 99 // 100] * 1000:.0f} ms, slowest {slowest[-1] * 1000:.0f}, spilled {spilled[0] // MIB} MiB, peaks", [resident(n) // MIB for n in nodes])


def checkpoint():
    saved = lambda: {name for name in os.listdir(node.dir + "/store") if name.endswith(".snapshot") and not name.startswith("0-")}
    before = saved()
    return until(lambda: len(saved() - before) >= (2 if many else 1), 400)


def scrub():
    def verdicts(n):
        return [r.get("compared", {}).get("verdict") for r in json.loads(ask(n.addr, "TAPPET", "replicas", "null")) if r["keys"] > 1]

    tappet("config", node.url(), "scrub-every", "5s" if not many else "60s")
    agreed = until(lambda: time.sleep(1) or all(set(verdicts(n)) == {"agrees"} for n in nodes), 400)
    tappet("config", node.url(), "scrub-every", "off")
    return agreed


def backup():
    status, said = tappet("backup", "--encrypt-to", "none", node.url(), TMP + "/backup", timeout=600)
    if "starting again" in said or status:
        print(said[-300:])
    return status == 0 and "starting again" not in said


def base():
    tappet("config", node.url(), "archive", TMP + "/archive")
    return until(lambda: time.sleep(1) or "unbroken_since" in node.http("/metrics")[1], 600)


def rebuild():
    last = nodes[-1]
    peak = resident(last)
    peak <= size * 0.9 or faults.append(f"{last.name} held {peak // MIB} MiB")
    last.stop()
    if env("WIPE", "1") == "1":
        shutil.rmtree(last.dir)
    else:
        time.sleep(int(env("DOWN", 60)))
    last.start()
    behind = lambda: metric(last, "tappet_data_bytes") < 0.9 * metric(node, "tappet_data_bytes") or metric(node, "tappet_replica_applied_index") - metric(last, "tappet_replica_applied_index") > 2000
    return until(lambda: time.sleep(0.5) or last.ready() and not behind(), 300)


watcher = threading.Thread(target=watch, daemon=True)
watcher.start()
phase("calm", lambda: time.sleep(5) or True)
phase("checkpoint", checkpoint)
phase("backup", backup)
phase("base", base)
if count > 1:
    phase("scrub", scrub)
    phase("rebuild", rebuild)
ended.set()
watcher.join(30)
for n in nodes:
    print(*sorted({line.split(" ", 2)[-1][:170] for line in n.log().splitlines() if re.search("WARN|ERROR|two copies", line) and "stands for no flag" not in line})[:8], sep="\n")
faults += [f"{n.name} held {resident(n) // MIB} MiB" for n in nodes if resident(n) > size * 0.9] + ["the load met an error"] * (load.poll() is not None)
finish(sorted(set(faults)), f"the bound is {size * 9 // 10 // MIB} MiB")
