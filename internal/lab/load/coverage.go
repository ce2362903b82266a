package load

import (
	"fmt"

	"github.com/harrowgate/tappet/history"
)

// A Tally counts the requests of one kind.
type Tally struct {
	Sent      int64 `json:"sent"`
	Answered  int64 `json:"answered"`
	Succeeded int64 `json:"succeeded"` // These were not refused.
}

// A Coverage has a Tally for each action, and last one for the writes that were sent as scripts.
type Coverage [len(kindNames)]Tally

const asScripts = refund + 1

var kindNames = [...]string{
	readSeat: "reads of a seat", readCoach: "reads of a coach", preload: "preloads", hold: "holds", extend: "extensions",
	confirm: "confirmations", release: "releases", refund: "refunds", asScripts: "scripts",
}

func (t *Tally) add(r *request) {
	if t.Sent++; r.answered() {
		t.Answered++
	}
	if r.outcome == history.OK {
		t.Succeeded++
	}
}

func (c *Coverage) add(r *request) {
	if c[r.action].add(r); r.scripted {
		c[asScripts].add(r)
	}
}

func (c *Coverage) merge(other *Coverage) {
	for i, t := range other {
		c[i] = Tally{c[i].Sent + t.Sent, c[i].Answered + t.Answered, c[i].Succeeded + t.Succeeded}
	}
}

// Problems says what a valid history would hide: requests that the plan asks for and that never worked, and replies that made no sense.
func (r *Report) Problems(plan *Plan) (problems []string) {
	if r.Misfit != "" {
		problems = append(problems, r.Misfit)
	}
	if r.Answered() == 0 {
		return append(problems, "no request was answered")
	}
	for kind, t := range r.Coverage {
		if t.Sent > 0 && t.Answered == 0 {
			problems = append(problems, fmt.Sprintf("none of %d %s was answered", t.Sent, kindNames[kind]))
		}
	}
	require := func(asked bool, count int64, problem string) {
		if asked && count == 0 {
			problems = append(problems, problem)
		}
	}
	reads, writes := plan.Rate*plan.Reads, plan.Rate*(1-plan.Reads)+plan.HotRate*(1-plan.HotReads)
	require(writes > 0, r.Changed, "no write took effect")
	require(reads > 0, r.Reads.Answered(), "no read was answered")
	require(plan.CoachReads > 0, r.Coverage[readCoach].Succeeded, "no coach was read")
	require(plan.HotRate > 0, r.HotSeat.All().Answered(), "no request for the hot seat was answered")
	require(plan.Journeys > 0, r.Journeys.Count(), "no journey was held")
	require(plan.Scripts > 0, r.Coverage[asScripts].Succeeded, "no script took effect")
	return problems
}
