package rescue

import (
	"fmt"
	"slices"

	"github.com/harrowgate/tappet/internal/core/placement"
)

// A standby copies its primary again after a recovery, so it may lose the last copy of some writes (S12 of spec/standby.md).

func (p *Plan) overwritesStandby() bool {
	site := &p.survey.newest.Site
	return site.Leads() && site.Other != "" && len(p.loss.Groups) > 0
}

// checkStandby is given the cut at which the standby could be promoted, or why that is not known.
// A group that stays stopped counts too, since a later run would find the other groups' copies gone.
func (p *Plan) checkStandby(cut placement.Mark, unknown error) error {
	const choice = "to keep those, stop every node of this site and run 'tappet standby promote', which gives up what this site has written since; " +
		"to give them up instead, add --overwrite-standby"
	s := p.survey
	if unknown != nil {
		return fmt.Errorf("the standby %s cannot be asked (%w), and may have the last copy of some writes; %s", s.newest.Site.Other, unknown, choice)
	}
	behind := slices.DeleteFunc(slices.Concat(p.loss.Groups, p.stranded), func(g placement.GroupID) bool {
		in := s.inventories[g]
		return cut == 0 || p.filled[g] == nil && (p.kept[g] == nil || in != nil && in.Mark >= cut)
	})
	if len(behind) > 0 {
		return fmt.Errorf("the standby %s may have writes that the survivors of groups %s lack, and a recovery would erase them; %s", s.newest.Site.Other, list(behind), choice)
	}
	return nil
}
