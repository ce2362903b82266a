# B3801: stopping one of several proxies can lose a task of Celery

**Status.** Open.

**Who found it.** The model that fixed [B3623](3623-a-stop-lost-tasks-at-other-nodes.md), by playing that bug's script with two proxies.

**Cause.** It is the same. A worker that loses its subscription at one proxy closes its `BRPOP` at another unread. Nodes ask each other for a lull first, but proxies do not know of each other. A node that dies cannot ask either.

**What a fix needs.** The nodes would have to pass a proxy's request on to all other proxies, or leaders would have to hold back the items themselves. Neither was tried.

**Test.** `open.TestAStoppedProxyLosesAJobElsewhere` is marked. Its control, which pushes the job after the close, passes.
