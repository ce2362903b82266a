package planted

// These break the rules of spec/standby.md.
func init() {
	const switches, promotions = "SitesSwitchWithNoLoss", "SitesAccountForEverySaleAfterAPromotion"
	const torn, both = "half of sale|the counter is at|an acknowledged sale is gone|sites are stuck", "both sites serve"
	plantedBugs = append(plantedBugs, []plantedBug{
		{"a mirror that applies all that it has",
			"core/standby/duty.go", "return d.Advance(state, n.target.Mark)", "if BUG { return d.Advance(state, 1<<62) }\nreturn d.Advance(state, n.target.Mark)", promotions, torn},
		{"a cut that some inbox has yet to reach",
			"core/standby/steward.go", "s.reports[id].Duty.Reached < cut.Mark", "!BUG && s.reports[id].Duty.Reached < cut.Mark", promotions, torn},
		{"a promotion that does not wait for standby-lag",
			"core/standby/steward.go", "s.host.Now()-s.recordedAt < lag+lag/10", "!BUG && s.host.Now()-s.recordedAt < lag+lag/10", promotions, both},
		{"an old primary that serves before it has greeted the other site",
			"core/engine/permit.go", "!p.Greeted || p.Superseded > site.Era", "!BUG && (!p.Greeted || p.Superseded > site.Era)", promotions, both},
		{"a standby that opens before its primary has yielded",
			"core/standby/steward.go", "other.Role == placement.Standby && other.Era == site.Era+1 && other.Cut == request.Confirmed && other.Cut != 0",
			"(BUG && other.Role == placement.Yielding || other.Role == placement.Standby && other.Era == site.Era+1 && other.Cut == request.Confirmed && other.Cut != 0)", switches, both + "|" + torn},
	}...)
}
