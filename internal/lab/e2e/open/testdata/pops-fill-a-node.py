"""A node is full of lists with one item each. Workers pop them all at the cluster address. It then has no key, is far over its limit, and still refuses writes. CONTROL=1: DEL instead of LPOP."""
from operator_kit import *
node = new_cluster([1], groups=2, memory="8MiB")[0]; c, keys = Conn(node.addr, 30), []
data = lambda: sum(float(l.split()[-1]) for l in node.http("/metrics")[1].splitlines() if re.match("tappet_data_bytes[ {]", l)) / 2**20
while True:
    some = [f"reply:{i}" for i in range(len(keys), len(keys) + 1000)]; keys += some
    if any(isinstance(r, Error) for r in c.pipeline(*[("RPUSH", k, "done") for k in some])): break
print(f"full at {len(keys)} keys, {data():.1f} MiB")
for i in range(0, len(keys), 1000): c.pipeline(*[("DEL" if CONTROL else "LPOP", k) for k in keys[i:i + 1000]])
time.sleep(2); t = time.time(); print(f"{ask(node.plain, 'DBSIZE')} keys, {data():.1f} MiB:", c.do("SET", "a", 1))
until(lambda: c.do("SET", "a", 1) == "OK", int(os.environ.get("WAIT", 20))); took = time.time() - t
finish([f"the empty node refused writes for at least {took:.0f} s"] * (took > 10))
