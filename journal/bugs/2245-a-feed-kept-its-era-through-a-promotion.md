# B2245: a feed kept its era through a promotion

**Who found it.** A model that read the standby's code beside that of handoffs. It was never in a release.

**How it showed.** Only in the test below. A feed whose slot was moving had no `restored` entry, and so would give out the ids of lost entries again. A reader that had seen those would miss the new ones, with no sign of a gap.

**Cause.** A promotion began new eras only in slots that were not staged. If its cut lay between a handoff's Give and its Take, the staged copy was the one that went on to serve.

**Fix.** A promotion begins an era in staged copies too.

**Test.** `TestAPromotionBeginsAnEraInACopyThatIsThenTaken` in [feed_era_test.go](../../internal/core/command/feed_era_test.go).

**Cost.** None.
