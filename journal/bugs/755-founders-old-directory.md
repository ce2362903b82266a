# B755. A founder's old directory served without asking its seeds

**Found by:** a model that followed up suspected losses.

**How it showed.** A single node's directory from before an earlier release grew its cluster sold a seat again, although `--join` named live members.

**Cause.** A member calls its seeds only in search of nodes of its map, and this map had no other.

**Fix.** A single node that has seeds compares tips with them before it opens its store. If none answers, it cannot know, and serves.

**Test:** `TestASingleNodeAsksItsSeedsBeforeItServes`.

**Cost.** A single node with silent seeds starts up to 7 s later.
