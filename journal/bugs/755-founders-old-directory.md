# B755. A founder's old directory served without asking its seeds

**Found by:** a model that followed up suspected losses.

**How it showed.** A single node's directory from before an earlier release grew its cluster sold a seat again, although `--join` named live members.

**Cause.** A member calls its seeds only in search of nodes of its map, and this map had no other.

**Fix.** A single node that has seeds compares tips with them before it opens its store, and exits if the cluster has grown.
At first it only stopped starting, with no word and no exit, because the node took every error of its admission for a request to stop.

With no seed, or none that answered, it still served. Its directory is byte for byte that of a single node which never grew, so no rule can serve the one and not the other.
But that is also true of a single node after a reboot, which waits for its operator's word. So a single node's directory from before 1.0 now does the same, once, whatever its witness says.
The witness is erased before the directory's format is raised, so a crash between the two keeps the doubt. A directory on which 1.0 has already served cannot be told apart any more.

**Tests:** `TestASingleNodeAsksItsSeedsBeforeItServes`, `TestASingleNodeWhoseClusterHasGrownSaysSoAndExits` and `TestASingleNodeDoubtsADirectoryFromBeforeTheFirstLevel`.

**Cost.** A single node with silent seeds starts up to 7 s later. One that is upgraded from a release before 1.0 needs `tappet node vouch` once.
