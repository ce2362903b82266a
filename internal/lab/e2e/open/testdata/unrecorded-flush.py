#!/usr/bin/python3
"""While a node's audit log cannot be written, a flush of a numbered database is acknowledged if a script makes it, and otherwise never answered.

The node's own disk is sound. Its log's name leads to /dev/full, as if that volume were full. The node is then killed, and no log has the script's flush.
With CONTROL=1, the log can be written.
"""
from platform_kit import *

node, = secure_cluster(1, groups=1)
at, path, faults, case = secure_proxy([node]), f"{TMP}/audit1.jsonl", [], "hang"
app, admin = login(at, "app"), login(at, "admin", 30)
for c in app, admin:
    c.do("SELECT", 2)
app.do("GET", "job"), admin.do("GET", "job"), time.sleep(1)  # The flush is then the first line that cannot be written.
if not CONTROL:
    os.rename(path, f"{TMP}/audit1.old")
    os.symlink("/dev/full", path)
def kill():
    node.stop()
    CONTROL or os.remove(path)
    return [line for line in audit() if line["event"] == "flush"]
if "hang" in case:
    app.do("SET", "job", 1)
    try:
        print("FLUSHDB got", repr(admin.do("FLUSHDB")))
    except TimeoutError:
        faults.append(f"FLUSHDB had no answer in 30 s, though the database has {app.do('DBSIZE')} keys")
        admin = login(at, "admin", 30)
        admin.do("SELECT", 2)
if "script" in case:
    app.do("SET", "job", 1)
    try:
        reply = admin.do("EVAL", "return redis.call('flushdb')", 0)
    except TimeoutError:
        reply = "no answer"
        faults.append("the script had no answer in 30 s")
    left = app.do("DBSIZE")
    lines = [line for line in kill() if line.get("context") == "lua"]
    print(f"the script got {reply!r}, {left} keys are left, and the logs have {len(lines)} lines for it")
    faults += ["a script's flush was acknowledged, and no audit log has it"] * (reply == "OK" and not lines)
finish(faults)
