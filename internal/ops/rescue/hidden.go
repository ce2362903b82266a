package rescue

import (
	"context"
	"fmt"
	"slices"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/ops/backup"
)

// A group is founded on its newest log, which replaces the others. But an older one may have the last copy of slots that the newest has given away (F11).

// checkNoHiddenCopy refuses a plan that would destroy such a copy.
func (p *Plan) checkNoHiddenCopy(ctx context.Context) error {
	s := p.survey
	if len(p.filled) == 0 {
		return nil
	}
	for g := placement.Meta + 1; int(g) < len(s.newest.Groups); g++ {
		for _, log := range s.survivors(g) {
			if s.commits(g) || !log.HasLog() || log.End == s.source(g).Replica.End {
				continue
			}
			in, err := s.askReplica(ctx, p.admin, g, log.ID.Node())
			if err != nil {
				return err
			}
			if p.hasBetterCopy(g, log, in) {
				return fmt.Errorf("an older log of group %d, on %s, has the last copy of slots that the group has since given away; "+
					"stop that node, run 'tappet salvage --accept-loss' on its directory alone, start it again, and give the result with --backup; "+
					"or, to do without those slots, leave it stopped", g, s.newest.Node(log.ID.Node()).Name)
			}
		}
	}
	return nil
}

// hasBetterCopy reports whether a log has a slot that the plan takes from no log, and that the backup, if any, has in an earlier state.
func (p *Plan) hasBetterCopy(g placement.GroupID, log consensus.Survivor, in *kv.Inventory) bool {
	if in.Restoration.Closed || in.Keys == 0 {
		return false
	}
	related := p.backup != nil && p.backup.IsOf(p.survey.newest.Cluster)
	at := backup.Moment{Term: log.End.Term, Time: in.Now}
	for _, slots := range p.filled {
		for _, r := range slots {
			for slot := r.First; slot <= r.Last; slot++ {
				if tenure, ok := copyIn(in, slot); ok && !(related && p.backup.IsAsNew(slot, g, tenure, at)) {
					return true
				}
			}
		}
	}
	return false
}

func copyIn(in *kv.Inventory, slot uint16) (_ kv.Tenure, whole bool) {
	if i := slices.IndexFunc(in.Tenures, func(run kv.TenureRun) bool { return run.Has(slot) }); i >= 0 {
		return in.Tenures[i].Tenure, in.Tenures[i].Recency() != kv.NoCopy
	}
	return kv.Tenure{}, in.Native != nil && in.Native.Has(slot)
}
