# B3229: An old primary fenced the standby that it had dropped, and that had been promoted

**Who found it.** A model that tested the standby on real processes. It was never in a release.

**How it showed.** The standby was down, and was dropped with `stop --standby-is-gone`. The primary was then lost, and the standby came back and was promoted. When the old primary started, it fenced the new one, and sold a sold seat. The operator's word had been true both times.

**Cause.** A drop raised the era by three and a promotion by two, [on purpose](2241-a-replaced-primary-fenced-its-successor.md). A site with no standby also forgot the other's addresses, and served without greeting anyone.

**Fix.** If both words are true, the promotion came after the drop, so it must win. A promotion now raises the era by 1,000, and a drop by one. The site keeps greeting what it has dropped, and its nodes do that before they serve.

A step of two would tie with a primary that had since switched with another standby. A separate count of promotions would order the sites too, but eras could then repeat, and handoffs, subscribers and backups need them to rise. A subscriber's term has 24 bits for the era, which is thousands of promotions.
To stop both sites would be safe whatever was said, but it needs a new command to open one, and it stops a site that serves rightly.

**Cost.** The earlier rule protected a live site from a drill on a dropped standby that had never heard of the drop. Such a drill needs a false `--primary-is-stopped`, and now fences the live site on contact, as it does with any standby. The fenced site keeps its data.

**Test.** `TestAStandbyThatWasDroppedUnawaresAndPromotedFencesItsPrimary` in [fence_test.go](../../internal/core/standby/fence_test.go). The model fails without `PromotionPassesDrop`.
