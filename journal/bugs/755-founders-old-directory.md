# B755. A founder's old directory served without asking its seeds

**Partly open. Found by:** a model that followed up suspected losses.

**How it showed.** A single node's directory from before an earlier release grew its cluster sold a seat again, although `--join` named live members.

**Cause.** A member calls its seeds only in search of nodes of its map, and this map had no other.

**Fix.** A single node that has seeds compares tips with them before it opens its store, and exits if the cluster has grown.
At first it only stopped starting, with no word and no exit, because the node took every error of its admission for a request to stop.

**Tests:** `TestASingleNodeAsksItsSeedsBeforeItServes` and `TestASingleNodeWhoseClusterHasGrownSaysSoAndExits`.

**Cost.** A single node with silent seeds starts up to 7 s later.

**What is left.** If it has no seed, or none answers, it still serves. Its directory is then byte for byte that of a single node which never grew, and that one must serve.
To refuse every single node of a release before 1.0 would close the gap, but what users stored must open. `open.TestFoundersOldDirectory` shows it, and is marked as expected to fail.
