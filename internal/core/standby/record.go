package standby

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/engine"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// This file is how a primary learns what its standby would lose, if it were recovered and copied again (S12).

// AskRecord returns the cut at which the other site could be promoted, or 0 if there is none. It fails if none of that site's nodes knows.
func (n *Node) AskRecord(site placement.Site, patience time.Duration) (cut placement.Mark, _ error) {
	calls := n.callSites(Question{Record: true}, patience, math.MaxInt, site.Contact())
	if len(calls) > 0 && !slices.ContainsFunc(calls, func(c *Call) bool { return c.Err == nil }) {
		return 0, calls[0].Err
	}
	for _, c := range calls {
		cut = max(cut, c.Answer.Record)
	}
	return cut, nil
}

// answerRecord goes by the steward's last poll. A node that has had none lately may have missed later cuts.
func (n *Node) answerRecord() (cut placement.Mark, err error) {
	now := n.host.Now()
	if !n.host.Visit(func(e *engine.Engine) {
		switch site := &e.Map.Site; {
		case site.Role != placement.Standby:
		case n.target.Turn != site.Turn || now-n.heardAt > lagsAfter:
			err = errors.New("the standby's group 0 has no settled leader")
		case n.progress.Whole:
			cut = n.target.Mark
		}
	}) {
		return 0, errStopping
	}
	return cut, err
}
