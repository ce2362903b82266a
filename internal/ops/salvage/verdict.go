package salvage

import (
	"fmt"
	"slices"
	"strings"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/recovery"
)

// verdict returns why a backup of each group's newest log would be unproven, or nothing if it would not be.
func (s *survey) verdict() (unproven string, _ error) {
	byProof := map[consensus.Proof][]*group{}
	for _, g := range s.groups {
		if s.mayHaveSlots(g) {
			byProof[g.proof()] = append(byProof[g.proof()], g)
		}
	}
	if short := byProof[consensus.TooFew]; len(short) > 0 {
		err := fmt.Errorf("%w, as %d of %d groups have too few current replicas. In group %d, %s", ErrTooFew, len(short), len(s.groups), short[0].id, s.explain(short[0]))
		if !s.AcceptLoss {
			return "", err
		}
		return err.Error(), nil
	}
	if unproven, err := s.verdictOnStandby(); unproven != "" || err != nil {
		return unproven, err
	}
	if bare := byProof[consensus.NoSpare]; len(bare) > 0 {
		return fmt.Sprintf("it has every acknowledged write only if none of the nodes' directories was an older copy or had lost the end of its log. "+
			"In %d of %d groups, no witness and no further replica was there to check that", len(bare), len(s.groups)), nil
	}
	return "", nil
}

// verdictOnStandby never proves a standby's backup. Its groups may stand at different cuts, or in the middle of a copy, and have more in their inboxes.
func (s *survey) verdictOnStandby() (unproven string, _ error) {
	lacksCopy := func(g *group) bool { // A spare mirror has no slots, and gets no copy.
		return g.unseeded && slices.ContainsFunc(s.layout.Slots.Ranges(), func(r placement.SlotRange) bool { return r.Group == g.id })
	}
	switch {
	case slices.ContainsFunc(s.groups, lacksCopy):
		err := fmt.Errorf("%w, as the site is a standby that had not finished copying its primary", ErrTooFew)
		if !s.AcceptLoss {
			return "", err
		}
		return err.Error(), nil
	case s.layout.Site.Role == placement.Standby || slices.ContainsFunc(s.groups, func(g *group) bool { return g.mirror }):
		return "it is of a standby, so it may have some writes in half, and may lack any key of a group that was being copied", nil
	}
	return "", nil
}

// mayHaveSlots is false for a retired group, and one that a split was still founding. Had it been handed slots since, their giver's log would show that.
func (s *survey) mayHaveSlots(g *group) bool {
	founded := s.layout.Lives(g.id) && s.layout.Groups[g.id].Founding == nil
	return founded || g.newest() != nil && !s.isRetired(g) || g.lacksSlots
}

func (g *group) proof() consensus.Proof {
	if g.newest() == nil || g.newest().dir.givenUp || g.newest().differs || g.lacksSlots {
		return consensus.TooFew
	}
	var atHand []consensus.Remains
	for _, r := range g.replicas {
		if !r.dir.givenUp {
			atHand = append(atHand, r.Remains)
		}
	}
	return g.newest().Prove(atHand)
}

// explain says why each of a group's voters does not count.
func (s *survey) explain(g *group) string {
	newest := g.newest()
	if newest == nil {
		return "no replica can be read"
	}
	var reasons []string
	if g.lacksSlots {
		reasons = append(reasons, "no replica has the slots that it was handed")
	}
	for _, id := range newest.Config.Members() {
		i := slices.IndexFunc(g.replicas, func(r *replica) bool { return r.ID == id })
		switch {
		case !newest.Config.Votes(id):
		case i < 0:
			reasons = append(reasons, "the replica of "+s.nameOf(id)+" is missing")
		case g.replicas[i].dir.givenUp:
			reasons = append(reasons, g.replicas[i].dir.path+" is of a node that 'tappet recover' gave up")
		case g.replicas[i].differs:
			reasons = append(reasons, g.replicas[i].dir.path+" holds other data than most replicas held")
		case newest.Behind(g.replicas[i].Remains):
			reasons = append(reasons, g.replicas[i].dir.path+" has later writes, but its snapshot is damaged")
		case g.replicas[i].Attests(newest.Remains) == recovery.Amnesiac:
			reasons = append(reasons, g.replicas[i].dir.path+" has lost part of its log, or is not the directory on which its node last ran")
		}
	}
	return strings.Join(reasons, "; ")
}

func (s *survey) nameOf(id membership.ID) string {
	if node := s.layout.Node(id.Node()); node != nil {
		return node.Name
	}
	return fmt.Sprint("node ", id.Node())
}
