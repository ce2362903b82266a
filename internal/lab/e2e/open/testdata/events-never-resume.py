#!/usr/bin/python3
"""A BullMQ listener that once falls 16 MiB behind never hears of another job.

QueueEvents reads with XREAD and no COUNT. Its process is paused for a few seconds, while 400 jobs return 50 kB each. From then on its XREAD is refused
as too large, every time, so its id never moves, and every `waitUntilFinished` hangs. XREAD could return the entries that fit.
On Valkey the listener catches up. With CONTROL=1, the results have 20 kB.
"""
import user_kit
FOLDER = user_kit.node_folder()
import lab
from lab import *

size = 20_000 if CONTROL else 50_000
address = proxy(cluster(3))


def trial(name, url):
    listener = spawn("node", f"{FOLDER}/events.mjs", "listen", url, stdout=open(f"{TMP}/{name}", "w"))
    lines = lambda: open(f"{TMP}/{name}").read().splitlines()
    jobs = lambda count: run("node", f"{FOLDER}/events.mjs", "run", url, count, size)[0] == 0 or give_up("the jobs did not run")
    jobs(1)
    until(lines, 10) or give_up("the listener heard nothing")
    listener.send_signal(signal.SIGSTOP)
    began = time.time()
    jobs(400)
    listener.send_signal(signal.SIGCONT)
    paused = time.time() - began
    jobs(1)
    heard = until(lambda: "402" in lines(), 25)
    print(f"{name}: after a pause of {paused:.1f} s, it heard of {sum(l.isdigit() for l in lines())} of 402 jobs.", *{l for l in lines() if not l.isdigit()})
    return heard


trial("Valkey", f"redis://{valkey()}/1") or give_up("it fails on Valkey too")
finish([] if trial("Tappet", f"redis://app:{lab.password}@{address}/1") else ["the listener never caught up, and heard of no later job"])
