# B51: a cluster that had stopped wholly paged nobody, and a hub said that it could be spared

Found by an independent review of `8d8a9ea`.

**How it showed.** With two clusters in one Prometheus, one died; or the only nodes that answered had loaded no store. No alert paged.
And where one node alone reaches the others, its `/ok-to-stop` says yes.

**Cause.** `TappetSilent` asked whether any node of any cluster answered, and the other rules go by series that only a loaded node has.
A leader's margin counts the voters that it reaches, and not whether those reach each other.

**Fix.** `TappetSilent` pages for each job that is still scraped, has had a Tappet node within a week, and now has none that reports on groups.
A leader says that its group has a node to spare only if another able voter reports that it could commit without the leader.

**Tests.** `monitor.TestAClusterThatHasStoppedWhollyPages`. `sim.TestAHubSaysThatItsGroupCannotSpareIt`.

**Cost.** A cluster that waits over a minute for `tappet init` pages. While a group depends on its leader in this way, `/ok-to-stop` says no of its other voters too.
Only the first loss is judged by the links between followers, so a spare of 2 may be 1.

**Review.** An independent review read the alert's rule, and found it right. Beside a second cluster, one whose targets have all left the scrape list pages nobody, for it looks like one that was retired.

Another read the hub's fix for flicker. The word of any one follower is enough, and followers time their links by the same rule as the leader, so the spare drops only when all of them lack a majority at once.
