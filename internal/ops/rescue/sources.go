package rescue

import (
	"context"
	"fmt"
	"slices"

	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// The state of a group's source replaces that of every other survivor, so it must not be one that may be wrong while another may be right (F3).

// checkSources goes by what scrubbing has found.
func (p *Plan) checkSources() error {
	s := p.survey
	for _, g := range p.loss.Groups {
		source := s.source(g)
		for _, rival := range s.rivals(g) {
			if s.isOdd(g, source) {
				return fmt.Errorf("group %d would go on from the log of %s, whose data is known to differ from what most replicas held; "+
					"stop that node, and keep its directory", g, s.nameOf(source))
			}
			if s.isDisputed(g, source) && s.isDisputed(g, rival) {
				return s.errTie(g, source, rival)
			}
		}
	}
	return nil
}

// compareSources looks for a difference that no round has reported. It can see one only between logs that end at the same entry.
func (p *Plan) compareSources(ctx context.Context) error {
	s := p.survey
	for _, g := range p.loss.Groups {
		source := s.source(g)
		for _, rival := range s.rivals(g) {
			if rival.Replica.End != source.Replica.End || s.inventories[g].Digest == 0 {
				continue
			}
			in, err := s.askReplica(ctx, p.admin, g, rival.Replica.ID.Node())
			if err != nil {
				return err
			}
			// Log time tells entries apart, in case one log has grown since the survey.
			if in.Digest != 0 && in.Now == s.inventories[g].Now && in.Digest != s.inventories[g].Digest {
				return s.errTie(g, source, rival)
			}
		}
	}
	return nil
}

// rivals returns the survivors whose states the source's would replace, and that are not known to be wrong.
func (s *survey) rivals(g placement.GroupID) []group.Survivor {
	source := s.source(g).Replica.ID
	return slices.DeleteFunc(slices.Clone(s.replicas[g]), func(r group.Survivor) bool {
		return g == placement.Meta || r.Replica.ID == source || !r.Replica.HasLog() || s.isOdd(g, r)
	})
}

// isOdd reports whether any survivor knows the replica's state to differ from a majority's.
func (s *survey) isOdd(g placement.GroupID, r group.Survivor) bool {
	names := func(other group.Survivor) bool { return slices.Contains(other.Replica.Odd, r.Replica.ID) }
	return r.Compared.Verdict == group.Odd || slices.ContainsFunc(s.replicas[g], names)
}

// isDisputed reports whether any survivor knows the replica's latest round to have been a tie.
func (s *survey) isDisputed(g placement.GroupID, r group.Survivor) bool {
	names := func(other group.Survivor) bool { return slices.Contains(other.Replica.Disputed, r.Replica.ID) }
	return r.Compared.Verdict == group.Disputed || slices.ContainsFunc(s.replicas[g], names)
}

func (s *survey) errTie(g placement.GroupID, one, other group.Survivor) error {
	return fmt.Errorf("%s and %s hold different data in group %d, and nothing shows which is right; "+
		"stop the one that you trust less, and keep its directory", s.nameOf(one), s.nameOf(other), g)
}

func (s *survey) nameOf(r group.Survivor) string { return s.newest.Node(r.Replica.ID.Node()).Name }
