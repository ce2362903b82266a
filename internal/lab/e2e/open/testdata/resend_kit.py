"""Writes whose replies are lost are sent again. `trial` returns how often each ran."""
from lab import *
S = "return redis.call('incr',KEYS[1])"
def trial(how, nodes, kinds, between=lambda: None):
    """kinds maps a name to (commands, count). how is kill (resend at another node), pause (likewise), or proxy (time out there, and resend there)."""
    a, b = nodes[0], nodes[1]
    first = proxy(nodes) if how == "proxy" else a.plain
    again = first if how == "proxy" else b.plain
    conns = {k: Conn(first) for k in kinds}
    ask(first, "MSET", *[x for i in range(20) for x in (f"warm{i}", 1)]); time.sleep(.5)
    if how == "proxy":  # The nodes stand still until the clients have timed out.
        for c in conns.values(): c.pipeline(*[("INCR", f"w{i}") for i in range(20)], *[("BLPOP", f"e{i}", .001) for i in range(4)], *[("EVAL", S, 1, f"w{i}") for i in range(20)])
        time.sleep(.5)
        for n in nodes: n.signal(signal.SIGSTOP)
    else: sh("nsenter --net=/run/netns/h1 nft 'add table ip cut; add chain ip cut out { type filter hook output priority 0; }; add rule ip cut out tcp sport 6379 meta length > 52 drop'")
    for k, c in conns.items(): c.send(*kinds[k][0])
    time.sleep(1.1 if how == "proxy" else .5)
    if how == "pause": a.signal(signal.SIGSTOP)
    elif how == "kill": a.stop()
    [c.close() for c in conns.values()]
    heal()
    if how != "proxy": time.sleep(2.5)
    else:
        for n in nodes: n.signal(signal.SIGCONT)
        time.sleep(.3)
    between()
    said = {}
    def resend(k): said[k] = [str(r)[:11] for r in Conn(again).pipeline(*kinds[k][0])]
    ts = [threading.Thread(target=resend, args=(k,)) for k in kinds]
    [t.start() for t in ts]; [t.join() for t in ts]; time.sleep(3 if how == "proxy" else .5)
    return {k: (kinds[k][1](b.plain), said[k]) for k in kinds}
