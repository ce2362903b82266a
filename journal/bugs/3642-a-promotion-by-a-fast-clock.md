# B3642: a promotion claimed writes that were lost

**Who found it.** A model that tested the operator's tools on real processes.

**How it showed.** The standby's clocks were 20 s ahead. All 50 sales that were lost had been acknowledged before the time that `promote` printed.

**Cause.** That time came from the standby's clocks alone.

**Fix.** Each cut also has the primary's time from before its mark was issued. The command prints the earlier of the two, which holds if either site's clocks are right.

**Cost.** One number in each cut. If one site's clocks are slow, the operator checks more sales than were at risk.

**Test.** `standby.TestAPromotionIsNotDatedByTheStandbysFastClock`.
