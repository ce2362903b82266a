#!/usr/bin/python3
"""A slow backup, scrubs and checkpoints of one large slot, all at once, under overwrites."""
from storage_kit import *
size = int(os.environ.get("GIB", 8)) << 30
play_container(size)
nodes = found([DefaultNode(i, "--join", "10.77.0.1:9001,10.77.0.2:9001") for i in (1, 2, 3)])
tappet("config", nodes[0].url(), "scrub-every", "off")
nodes.pop().stop(15)
node = nodes[0]
limit = metric(node, "tappet_data_limit_bytes")
keys = fill(node.plain, ["session:"], int(0.95 * limit / (VALUE_BYTES + 40)), database=1)
print(f"limit {limit / MIB:.0f}, data {metric(node, 'tappet_data_bytes') / MIB:.0f}, held", [resident(n) // MIB for n in nodes])
seconds = int(60)
load = benchmark(node, node.plain, "--dbnum", 1, "-r", keys, "--duration", seconds, "--rps", 45000, "-P", 20, "-c", 8, "EXPIRE", "session:__rand_int__", 86400)
backup = spawn(TAPPET, "backup", "--encrypt-to", "none", node.url(), TMP + "/backup", stdout=open(TMP + "/said", "w"), stderr=subprocess.STDOUT)
began, scrubs, c, oom = time.time(), False, Conn(node.plain, 30), 0
while time.time() < began + seconds:
    if backup.poll() is None:  # as if its link were slow
        time.sleep(.1); backup.send_signal(signal.SIGSTOP); time.sleep(.9); backup.send_signal(signal.SIGCONT)
    else:
        time.sleep(1)
    oom += str(c.do("SET", "probe", 1)).startswith("OOM")
    if not scrubs and time.time() > began + 15:
        scrubs = True
        tappet("config", node.url(), "scrub-every", "5s")
    if int(time.time() - began) % 10 == 0:
        print(int(time.time() - began), [resident(n, "VmRSS") // MIB for n in nodes], "load" if load.poll() is None else "load ended", backup.poll(), oom)
load.kill()

most = [resident(n) // MIB for n in nodes]
print("backup:", backup.poll(), open(TMP + "/said").read()[-300:], "OOMs:", oom)
finish([f"held {most} of {size // MIB}, bound {size // MIB * 9 // 10}"] * (max(most) > size * 0.9 / MIB), f"held {most} of {size // MIB}")
