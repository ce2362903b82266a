#!/usr/bin/python3
"""After a cluster with credentials has moved to new machines, a proxy that has followed it never admits another login.

Three nodes join, and the first three are removed one by one, while the user `app` goes on working through the proxy. Then `reader` logs in there for the first
time, as `app` would after a change of its password. It gets CLUSTERDOWN until the proxy is restarted, because each new login is asked about
only at the addresses that the proxy knew when it started.

With CONTROL=1 one of the first nodes stays.
"""
import lab, ssl
from lab import *


class Secure(Node):
    def http(self, path):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=f"{logins}/admin/ca.crt")))
        try:
            return opener.open(f"https://{self.host}:8001{path}", timeout=2).status, ""
        except OSError as error:
            return getattr(error, "code", 0), ""


def as_user(user):
    """Returns the set of errors that a login and reads of all groups get."""
    secret = open(f"{logins}/{user}/password").read().strip()
    replies = Conn(p, login=False).pipeline(["AUTH", user, f"{name}.{secret}" if name not in secret else secret], *[["GET", i] for i in range(50)])
    return {r for r in replies if isinstance(r, Error) and not r.startswith("NOAUTH")}


logins, p = f"{TMP}/secrets/logins", "127.0.0.1:6379"
admin = "--login", f"{logins}/admin"
tappet("credentials", "new", f"{TMP}/secrets", *[f"10.77.0.{i}" for i in range(1, 7)])
start = lambda *numbers: [Secure(i, "--join", "10.77.0.1:9001,10.77.0.2:9001", "--credentials", f"{TMP}/secrets/node") for i in numbers]
old = start(1, 2, 3)
status, said = tappet("init", *admin, "--groups", 6, *[n.addr for n in old])
status == 0 and until(lambda: all(n.ready() for n in old), 30) or give_up(said)
name = re.search(r"tappet-[a-z0-9]{20,}", said)[0]
spawn(TAPPET, "proxy", "--login", f"{logins}/reader", f"rediss://:{name}@{old[0].addr}", *[n.addr for n in old[1:]], stderr=subprocess.DEVNULL)
time.sleep(2)
(errors := as_user("app")) and give_up(errors)

new = start(4, 5, 6)
until(lambda: all(n.ready() for n in new), 30)
for n in old[CONTROL:]:
    removal = spawn(TAPPET, "node", "remove", *admin, f"rediss://:{name}@{new[0].addr}", n.name, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    until(lambda: as_user("app") is None or removal.poll() is not None, 60)
    removal.poll() == 0 or give_up(f"could not remove a node: {removal.stdout.read1()}")
until(lambda: not any(n.alive() for n in old[CONTROL:]), 30) or give_up("a removed node has not exited")
until(lambda: not as_user("app"), 10) or give_up("the proxy has not followed the cluster")
admitted = until(lambda: not as_user("reader"), 20)
print("app gets the errors", as_user("app"), "and reader", as_user("reader"))
finish(["a right login is refused by a proxy that serves another user"] * (not admitted))
