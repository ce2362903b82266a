package load

import (
	"fmt"
)

// A Tally counts the requests of one kind.
type Tally struct {
	Sent     int64 `json:"sent"`
	Answered int64 `json:"answered"`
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
}

func (c *Coverage) add(r *request) {
	if c[r.action].add(r); r.scripted {
		c[asScripts].add(r)
	}
}

func (c *Coverage) merge(other *Coverage) {
	for i, t := range other {
		c[i] = Tally{c[i].Sent + t.Sent, c[i].Answered + t.Answered}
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
	if r.Writes.Count()+r.HotSeat.Writes.Count() == 0 {
		return problems
	}
	switch {
	case r.Changed == 0:
		problems = append(problems, "no write took effect")
	case plan.Journeys > 0 && r.Journeys.Count() == 0:
		problems = append(problems, "no journey was held")
	case plan.Scripts > 0 && r.Coverage[asScripts].Sent == 0:
		problems = append(problems, "no script was sent")
	}
	return problems
}
