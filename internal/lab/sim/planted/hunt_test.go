package planted

import (
	"flag"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// A hunt shows how often chance finds each planted bug: some in 40 seeds of 2,000, and some in none. It is off because it is slow.
// Turn it on after changing the plots. See journal/simulator.md.
var hunt = flag.Int("hunt", 0, "how many seeds TestHitRates plays against each planted bug")

const (
	heirs        = "a voter left out once its node has another ID"
	oldSighting  = "a move ended by a report with no epoch"
	earlyTrust   = "a leader that is sound before its disk is"
	appliersTerm = "a configuration with the term of whoever applies it"

	// A guard ends a run before its bug has done harm, so the tests that look for harm switch them off.
	noGuards = "guards that let everything pass"
)

// spreadBugs may take several substitutions each, and only random runs look for them.
var spreadBugs = []plantedBug{
	{name: heirs, file: "core/consensus/election.go", old: "type election struct {", new: `
		func (r *Replica) counted() *membership.Config {
			c := r.config
			left := func(voters []membership.ID) (ids []membership.ID) {
				for _, id := range voters {
					if heard := r.heardAs[id.Node()%32]; !BUG || heard == 0 || heard == id { ids = append(ids, id) }
				}
				return ids
			}
			c.Voters, c.Outgoing = left(c.Voters), left(c.Outgoing)
			if len(c.Voters) == 0 { return &r.config }
			return &c
		}
		type election struct {
			heardAs [32]membership.ID`},
	{name: heirs, file: "core/consensus/replica.go", old: "Step(m *Message) {", new: "Step(m *Message) { r.heardAs[m.From.Node()%32] = m.From"},
	{name: heirs, file: "core/consensus/votes.go", old: "votes.Release(&r.config,", new: "votes.Release(r.counted(),"},
	{name: heirs, file: "core/consensus/leader.go", old: "acks.Harmless(&r.config,", new: "acks.Harmless(r.counted(),"},
	{name: heirs, file: "core/consensus/leader.go", old: "acks.Release(&r.config,", new: "acks.Release(r.counted(),"},
	{name: heirs, file: "core/consensus/leader.go", old: "answering.Reached(&r.config)", new: "answering.Reached(r.counted())"},

	{name: oldSighting, file: "cluster/view/view.go", old: "m := w.meters[r.Group]", new: `m := w.meters[r.Group]
		if BUG { r.Arrived = 0; for _, node := range r.Voters { if r.Settled { r.Arrived |= 1 << node } } }`},
	{name: oldSighting, file: "core/placement/moves.go", old: "if seen[g].Arrived == m.Groups[g].Epoch {", new: `
		awaited := m.Groups[g].Epoch
		if BUG { awaited = 0; for _, node := range m.Groups[g].Members { awaited |= 1 << node } }
		if seen[g].Arrived == awaited {`},

	{name: earlyTrust, file: "core/consensus/driver.go", old: "r.machine.Apply(entries)", new: `
		if BUG && r.Current() { r.clearDoubt() }
		r.machine.Apply(entries)`},
	{name: appliersTerm, file: "core/consensus/members.go", old: "Term: e.GetTerm(),", new: "Term: func() uint64 { if BUG { return r.term }; return e.GetTerm() }(),"},
	{name: noGuards, file: "lab/sim/guards.go", old: "{ s.violated(format, args...) }", new: "{ if !BUG { s.violated(format, args...) } }"},
}

// An independent review found these three after 100,000 seeds had not. The rarest is now noticed by
// about one seed in 300, so only a blunted nemesis can miss one in as many seeds as are allowed here.
func TestRandomRunsFindTheBugsThatTheyOnceMissed(t *testing.T) {
	t.Parallel()
	binary := simulator(t)
	for bug, complaint := range map[string]string{
		heirs:                                lost + "|" + stale + "|two leaders in a term",
		oldSighting:                          "a move was ended too soon",
		"a commit learned only from leaders": "a quorum did not serve within 5 s",
	} {
		t.Run(bug, func(t *testing.T) {
			out, _ := runPlanted(binary, bug, noGuards, "-test.run=^TestSeeds$", "-seeds=5000", "-failures=2")
			if !regexp.MustCompile(complaint).MatchString(out) {
				t.Errorf("no seed failed with %q:\n%s", complaint, out)
			}
		})
	}
}

func TestEachGuardCatchesAPlantedBug(t *testing.T) {
	t.Parallel()
	binary := simulator(t)
	for _, tc := range []struct{ bug, test, complaint string }{
		{"a quorum that needs its suspect", "ThreeOfFiveCannotRuleOutARollback", "a win without a quorum"},
		{"a suspect's acknowledgement shown in full", "ForgottenVote", "a commit without a quorum"},
		{"a steady leader that counts a suspect", "SteadyLeaderDoesNotCountASuspect", "a commit without a quorum"},
		{"a suspect that confirms reads", "RolledBackNodeConfirmsTheOldLeader", "a confirmation from an unsound replica"},
		{"a confirmation one term late", "ConfirmedByThoseWhoLostTheNextLeader", "a confirmation from a later term"},
		{earlyTrust, "Seeds", "sound before its disk"},
		{appliersTerm, "Seeds", "two configurations at an index"},
	} {
		t.Run(tc.bug, func(t *testing.T) {
			out, _ := runPlanted(binary, tc.bug, "", "-test.run=^Test"+tc.test+"$", "-seeds=5000", "-failures=2")
			if !strings.Contains(out, tc.complaint) {
				t.Errorf("Test%s should have failed with %q:\n%s", tc.test, tc.complaint, out)
			}
		})
	}
}

// TestHitRates measures the nemesis, and requires nothing:
//
//	go test ./internal/lab/sim/planted -run TestHitRates -v -timeout 0 -hunt 5000
func TestHitRates(t *testing.T) {
	if *hunt == 0 {
		return
	}
	binary := simulator(t)
	for _, bug := range slices.CompactFunc(slices.Concat(spreadBugs, plantedBugs), func(a, b plantedBug) bool { return a.name == b.name }) {
		t.Run(bug.name, func(t *testing.T) {
			out, _ := runPlanted(binary, bug.name, "", "-test.run=^TestSeeds$", "-test.v", "-failures=50", fmt.Sprint("-seeds=", *hunt))
			complaints := map[string]int{}
			for _, failure := range regexp.MustCompile(`seed \d+: at \S+ ([^:\n]*)`).FindAllStringSubmatch(out, -1) {
				complaints[failure[1]]++
			}
			tallies := regexp.MustCompile(`(\d+) of \d+ seeds in \S+ (\d+) failed`).FindAllStringSubmatch(out, -1)
			last := tallies[len(tallies)-1]
			t.Logf("%s: noticed by %s of %s seeds: %s", bug.name, last[2], last[1], strings.TrimPrefix(fmt.Sprint(complaints), "map"))
		})
	}
}
