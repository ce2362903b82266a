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
	if len(p.filled) == 0 && len(p.corrections) == 0 {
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
					"stop that node, run 'tappet salvage --accept-loss' on its directory alone, start it again, and add the result as a further --backup; "+
					"or, to do without those slots, leave it stopped", g, s.newest.Node(log.ID.Node()).Name)
			}
		}
	}
	return nil
}

// hasBetterCopy reports whether a log has a later copy of some slot than the plan takes from a backup, or from an earlier owner.
func (p *Plan) hasBetterCopy(g placement.GroupID, log consensus.Survivor, in *kv.Inventory) bool {
	if in.Restoration.Closed || in.Keys == 0 || p.restore.eraOf(in) == before {
		return false
	}
	beats := func(r placement.SlotRange, planned func(backup.Copy) bool) bool {
		c := backup.Copy{Cluster: p.survey.newest.Cluster, Group: g, At: backup.Moment{Term: log.End.Term, Time: in.Now, Era: in.Era}}
		for c.Slot = r.First; c.Slot <= r.Last; c.Slot++ {
			var whole bool
			if c.Tenure, whole = copyIn(in, c.Slot); whole && !planned(c) {
				return true
			}
		}
		return false
	}
	saved := func(c backup.Copy) bool { return p.backup != nil && p.backup.HasAsNew(c) }
	for _, slots := range p.filled {
		if slices.ContainsFunc(slots, func(r placement.SlotRange) bool { return beats(r, saved) }) {
			return true
		}
	}
	return slices.ContainsFunc(p.corrections, func(back placement.Correction) bool {
		return back.Heir != 0 && p.survey.inventories[back.Group] != nil && beats(back.SlotRange, func(c backup.Copy) bool {
			kept, _ := copyIn(p.survey.inventories[back.Group], c.Slot)
			return g == back.Group || !p.kept[back.Group].Has(c.Slot) || kept.Recency() >= c.Tenure.Recency()
		})
	})
}

func copyIn(in *kv.Inventory, slot uint16) (_ kv.Tenure, whole bool) {
	if i := slices.IndexFunc(in.Tenures, func(run kv.TenureRun) bool { return run.Has(slot) }); i >= 0 {
		return in.Tenures[i].Tenure, in.Tenures[i].Recency() != kv.NoCopy
	}
	return kv.Tenure{}, in.Native != nil && in.Native.Has(slot)
}
