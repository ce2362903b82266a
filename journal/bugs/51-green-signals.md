# B51: a cluster that had stopped wholly paged nobody, and a hub says that it can be spared

**How it showed.** With two clusters in one Prometheus, one died; or the only nodes that answered had loaded no store. No alert paged.
And where one node alone reaches the others, its `/ok-to-stop` says yes.

**Cause.** `TappetSilent` asked whether any node of any cluster answered, and the other rules go by series that only a loaded node has.
A leader's margin counts the voters that it reaches, and not whether those reach each other.

**Fix.** `TappetSilent` pages for each job that is still scraped, has had a Tappet node within a week, and now has none that reports on groups.
**The hub is still open.**

**Tests.** `monitor.TestAClusterThatHasStoppedWhollyPages`. `TestAHubSaysThatItsGroupCouldSpareIt` is marked as a known bug.

**Cost.** A cluster that waits over a minute for `tappet init` pages.

**Review.** An independent review read the rule, and found it right. Beside a second cluster, one whose targets have all left the scrape list pages nobody, for it looks like one that was retired.
