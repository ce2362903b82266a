#!/usr/bin/python3
"""Two kinds of script with undeclared keys can never run, though their first key has no tag.

The first takes 55 ms, which is within the limit of 100, and uses one undeclared key in another slot of its own group. On an idle cluster it always gets TRYAGAIN.
The second has a loop variable with the same name as a variable that holds KEYS[1], and always gets ERR.
The manual promises that such keys are borrowed, and a promise that scripts run unchanged. With CONTROL=1 the first one's key is in another group, and the variables differ.
"""
from across_kit import *

nodes = cluster(3)
home, far, _ = [tag.strip("{}") for tag in tags(nodes)]
near = next(f"k{i}" for i in itertools.count() if abs(slot(f"k{i}") - slot(home)) == 1)
SLOW = "local t = os.clock() while os.clock() - t < 0.055 do end return redis.call('incr', ARGV[1])"
SUM = """local key = KEYS[1]
local n = 0
for _, NAME in ipairs(redis.call('smembers', key)) do n = n + redis.call('get', NAME) end
return n""".replace("NAME", "member" if CONTROL else "key")
must(Conn(nodes[0].plain).pipeline(["SADD", home, far], ["SET", far, 1]))
summed, slow = ask(nodes[0].addr, "EVAL", SUM, 1, home), []
for _ in range(10):
    slow.append(ask(nodes[0].addr, "EVAL", SLOW, 1, home, far if CONTROL else near))
    time.sleep(0.4)
print("the slow script got", set(slow), "\nthe other got", summed)
finish(["the slow script got TRYAGAIN ten times of ten"] * all(str(r).startswith("TRYAGAIN") for r in slow) + ["the sum got an error"] * (summed != 1))
