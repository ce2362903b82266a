package rescue

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/recovery"
	"github.com/harrowgate/tappet/internal/ops/admin"
	"github.com/harrowgate/tappet/internal/ops/backup"
	"github.com/harrowgate/tappet/internal/ops/sites"
)

// A Plan is what a rescue would do. Making one changes nothing.
type Plan struct {
	admin  admin.Admin
	addr   string
	backup *backup.Refill // or nil
	survey *survey

	*allotment
	loss     placement.Loss
	refilled []placement.GroupID // from the backup; an earlier run may have founded them
	waiting  int                 // groups that do not commit, although a majority of their replicas answers
}

// Options are what an operator adds to a plan.
type Options struct {
	Backups []backup.Source
	// GiveUp names the nodes that may be given up although an unfinished recovery was counting on them, or they may have a later map.
	GiveUp []string
	// OverwriteStandby lets the plan go on although the standby may have writes that it lacks.
	OverwriteStandby bool
	EmptyLogs
}

// MakePlan looks at the cluster of the node at addr.
func MakePlan(ctx context.Context, a admin.Admin, addr string, o Options) (p *Plan, err error) {
	p = &Plan{admin: a, addr: addr}
	if len(o.Backups) > 0 {
		if p.backup, err = backup.OpenRefill(ctx, a.Progress, o.Backups...); err != nil {
			return nil, err
		}
	}
	if p.survey, err = takeSurvey(ctx, a, addr); err != nil {
		return nil, err
	}
	if p.backup != nil {
		p.survey.wanted = p.backup.Counterparts(p.survey.newest.Cluster)
	}
	if err := p.survey.takeInventories(ctx, a); err != nil {
		return nil, err
	}
	p.survey.told = o.EmptyLogs
	if err := p.decide(); err != nil {
		return nil, err
	}
	if p.loss.IsEmpty() && len(p.refilled) == 0 {
		return nil, p.whyNothing()
	}
	if err := p.checkNoGreaterLoss(o.GiveUp); err != nil {
		return nil, err
	}
	if err := p.ruleOutLaterMaps(o.GiveUp); err != nil {
		return nil, err
	}
	if err := p.checkSources(); err != nil {
		return nil, err
	}
	if err := p.compareSources(ctx); err != nil {
		return nil, err
	}
	if err := p.checkNoHiddenCopy(ctx); err != nil {
		return nil, err
	}
	if p.overwritesStandby() && !o.OverwriteStandby {
		if err := p.checkStandby(sites.AskRecord(ctx, a, addr, p.survey.newest)); err != nil {
			return nil, err
		}
	}
	// This is a trial, so that a plan which cannot work is refused before it is shown.
	next := p.survey.newest.Next()
	if err := next.Abandon(p.loss, p.survey.view()); err != nil {
		return nil, err
	}
	return p, p.checkElectable(next)
}

// checkElectable makes sure that each group's new voters have a majority without those that doubt their disks. The source will not (F4).
func (p *Plan) checkElectable(next *placement.Map) error {
	for _, g := range p.loss.Groups {
		planned, source := next.Groups[g], p.survey.source(g).Replica.ID
		voters, amnesiacs, suspects := len(planned.Members), 0, 0
		if source != 0 && !planned.Has(source.Node()) {
			voters++
		}
		for _, r := range p.survey.replicas[g] {
			switch {
			case r.Replica.ID == source || !planned.Has(r.Replica.ID.Node()):
			case r.Replica.Standing == recovery.Amnesiac:
				amnesiacs++
			case r.Replica.Standing == recovery.Suspect:
				suspects++
			}
		}
		if voters-amnesiacs-min(suspects, 1) < membership.Majority(voters) {
			return fmt.Errorf("group %d could elect no leader, because %d of its %d voters would be on disks that are copies, or may be old; "+
				"start more nodes with --join and empty directories", g, amnesiacs+suspects, voters)
		}
	}
	return nil
}

// decide works out the loss from the survey.
func (p *Plan) decide() (err error) {
	s := p.survey
	var lost []placement.GroupID
	for g := range placement.GroupID(len(s.newest.Groups)) {
		if p.judge(g) {
			lost = append(lost, g)
		}
	}
	var backup reserve
	if p.backup != nil {
		if err := p.backup.Choose(s.newest.Cluster, s.foundersMin(), s.judgeRestore(lost).outdatedFiles); err != nil {
			return err
		}
		backup = p.backup
	}
	if p.allotment, err = s.allot(lost, backup); err != nil {
		return err
	}
	for g := range placement.GroupID(len(s.newest.Groups)) {
		switch {
		case !slices.Contains(lost, g):
			if err := p.resumeRefill(g); err != nil {
				return err
			}
		case slices.Contains(p.stranded, g), !s.newest.Lives(g) && p.kept[g] == nil:
		default:
			if p.filled[g] != nil {
				if err := p.backup.CheckOrdered(p.filled[g]); err != nil {
					return err
				}
				p.refilled = append(p.refilled, g)
			}
			missed, _ := consensus.Missed(s.survivors(g))
			p.loss.Groups = append(p.loss.Groups, g)
			p.giveUp(slices.Concat(s.newest.Groups[g].Holders(), membership.Nodes(missed)))
		}
	}
	if p.loss.Corrections = p.corrections; slices.Contains(p.loss.Groups, placement.Meta) {
		p.loss.Newcomers = s.applicants
	}
	return nil
}

// judge reports whether a group has lost its majority (F1). What is left of a retired group has none.
func (p *Plan) judge(g placement.GroupID) (lost bool) {
	s := p.survey
	planned := s.newest.Groups[g]
	switch _, hasMajority := consensus.Missed(s.survivors(g)); {
	case s.commits(g):
	case planned.SeeksVoters() && !s.source(g).Replica.HasLog() && !s.wasHandedSlots(g): // It moves by itself once its nodes are given up.
		if !s.view().MajorityUp(planned.Members) {
			p.giveUp(planned.Members)
		}
	case !hasMajority:
		return true
	case s.newest.Lives(g):
		p.waiting++
	}
	return false
}

// wasHandedSlots reports whether any log shows that the group has taken slots.
func (s *survey) wasHandedSlots(g placement.GroupID) bool {
	return slices.ContainsFunc(s.inventories, func(in *kv.Inventory) bool {
		return in != nil && slices.ContainsFunc(in.Tenures, func(run kv.TenureRun) bool { return run.Stage == kv.Dropped && run.Partner == g })
	})
}

// resumeRefill has a group that an earlier run has founded closed get the slots that it waits for.
func (p *Plan) resumeRefill(g placement.GroupID) error {
	in := p.survey.inventories[g]
	if in == nil || !in.Restoration.Closed || !in.Restoration.Backup.IsRefill() {
		return nil
	}
	if p.backup == nil || p.backup.ID() != in.Restoration.Backup {
		return fmt.Errorf("group %d is being filled from a backup; give the same --backup as before, to finish", g)
	}
	for _, run := range in.Tenures {
		if !run.KeptBy(g) {
			p.filled[g] = append(p.filled[g], run.SlotRange)
		}
	}
	p.refilled = append(p.refilled, g)
	return nil
}

// checkNoGreaterLoss is F9. A group that still lacks a voter which has been given up is one that an earlier run has left unfinished.
func (p *Plan) checkNoGreaterLoss(allowed []string) error {
	s := p.survey
	var names []string
	for _, g := range p.loss.Groups {
		missed, _ := consensus.Missed(s.survivors(g))
		needed := slices.Concat(s.newest.Groups[g].Holders(), membership.Nodes(missed))
		if !slices.ContainsFunc(needed, s.newest.IsLost) {
			continue
		}
		for _, id := range needed {
			if n := s.newest.Node(id); slices.Contains(p.loss.Nodes, id) && !s.newest.IsLost(id) && !slices.Contains(allowed, n.Name) {
				names = append(names, n.Name)
			}
		}
	}
	if slices.Sort(names); len(names) > 0 {
		names = slices.Compact(names)
		return fmt.Errorf("an unfinished recovery was counting on nodes that are now down, and more writes may be lost without them: %s; "+
			"bring them back, or if they are gone for good too, add --give-up %s", list(names), strings.Join(names, ","))
	}
	return nil
}

// ruleOutLaterMaps keeps the map from being founded again while nodes are down that are not given up (F10). Those may have a later map.
// They would then be ended with the last copies of their groups, or go on serving a group that had moved to them and is founded again here.
func (p *Plan) ruleOutLaterMaps(gone []string) error {
	if !slices.Contains(p.loss.Groups, placement.Meta) {
		return nil
	}
	var names []string
	for _, n := range p.survey.newest.Present() {
		switch {
		case p.survey.isUp(n.ID), p.survey.newest.IsLost(n.ID), slices.Contains(p.loss.Nodes, n.ID):
		case slices.Contains(gone, n.Name):
			p.giveUp([]placement.NodeID{n.ID})
		default:
			names = append(names, n.Name)
		}
	}
	if len(names) == 0 {
		return nil
	}
	return fmt.Errorf("group 0 is lost, and other nodes are down that may have a later map, and the last copies of some groups: %s; "+
		"start them first, or if they are gone for good too, add --give-up %s", list(names), strings.Join(names, ","))
}

// giveUp adds those of the nodes that are down to the loss.
func (p *Plan) giveUp(nodes []placement.NodeID) {
	for _, id := range nodes {
		if p.survey.newest.Node(id) != nil && !p.survey.isUp(id) && !slices.Contains(p.loss.Nodes, id) {
			p.loss.Nodes = append(p.loss.Nodes, id)
		}
	}
	slices.Sort(p.loss.Nodes)
}

func (s *survey) view() *placement.View {
	v := placement.NewView(s.newest, 0)
	for i, n := range s.newest.Nodes {
		v.Peers[i].Down = !s.isUp(n.ID)
	}
	return v
}

func (p *Plan) whyNothing() error {
	switch {
	case len(p.stranded) > 0:
		return p.errStranded()
	case p.waiting > 0:
		return fmt.Errorf("%d groups do not commit, but a majority of each still answers, so nothing need be lost; 'tappet status' says what they wait for", p.waiting)
	}
	return errors.New("every group has a majority that answers, so there is nothing to recover")
}

func (p *Plan) errStranded() error {
	if len(p.stranded) == 0 {
		return nil
	}
	var blank, behind, partners []placement.GroupID
	for _, g := range p.stranded {
		switch {
		case p.filled[g] == nil:
			partners = append(partners, g)
		case p.survey.source(g).Replica.HasLog():
			behind = append(behind, g)
		default:
			blank = append(blank, g)
		}
	}
	var lacks []string
	var advice string
	if len(blank) > 0 {
		lacks = append(lacks, "any data of groups "+list(blank))
	}
	if len(behind) > 0 {
		lacks = append(lacks, "a whole copy of some slots of groups "+list(behind))
	}
	if len(partners) > 0 {
		advice = fmt.Sprintf(". Groups %s wait with them, because a log that missed a split or a merge has the last copy of other groups' keys", list(partners))
	}
	if slices.ContainsFunc(behind, func(g placement.GroupID) bool {
		era := p.restore.eraOf(p.survey.inventories[g])
		return era == before || era == during
	}) {
		advice += ". Some logs lack the end of the cluster's restore, so give the backup from which it was restored, unless you have a later one"
	} else if len(behind)+len(partners) > 0 {
		advice += ". 'tappet salvage --accept-loss' can make a backup of what the survivors do have, while they are stopped"
	}
	return fmt.Errorf("no node that is up has %s; give a backup with --backup, or bring back one of their nodes before it is given up%s", strings.Join(lacks, ", or "), advice)
}

// Print says what would be done, and what may be lost.
func (p *Plan) Print(out io.Writer) {
	s := p.survey
	for _, g := range p.loss.Groups {
		source := s.source(g)
		switch kept, filled := p.kept[g], p.filled[g]; {
		case g == placement.Meta:
			fmt.Fprintln(out, "Group 0 gets the newest map that any node has.")
		case slices.Contains(p.reclosed, g):
			fmt.Fprintf(out, "Group %d begins empty, and stays closed until the restore is run again.\n", g)
		case kept == nil && filled == nil:
			fmt.Fprintf(out, "Group %d has no slots.\n", g)
		case !source.Replica.HasLog():
			fmt.Fprintf(out, "Group %d (slots %s) has no survivor.\n", g, list(filled))
		case kept == nil:
			fmt.Fprintf(out, "Group %d (slots %s) discards the log of %s, which lacks those slots or is older than the backup.\n",
				g, list(filled), s.newest.Node(source.Replica.ID.Node()).Name)
		default:
			fmt.Fprintf(out, "Group %d (slots %s) goes on from the log of %s, which has %d keys and ends at entry %d.\n",
				g, list(kept), s.newest.Node(source.Replica.ID.Node()).Name, s.inventories[g].Keys, source.Replica.End.Index)
			if s.isOdd(g, source) {
				fmt.Fprintln(out, "That node's data is known to differ from what most replicas held. To go by a backup instead, stop it.")
			} else if s.isDisputed(g, source) {
				fmt.Fprintln(out, "That node's data differed from another replica's, and no majority said which was right. To go by a backup instead, stop it.")
			}
			if filled != nil {
				fmt.Fprintf(out, "It gets slots %s from the backup, since no log has a later copy of them.\n", list(filled))
			}
		}
	}
	for _, c := range p.corrections {
		if c.Heir != 0 {
			fmt.Fprintf(out, "Group %d has the newest copy of slots %s, and will hand them to group %d again.\n", c.Group, c.SlotRange, c.Heir)
		}
	}
	if len(p.loss.Groups) > 0 {
		fmt.Fprintln(out, "\nAny write that only the lost nodes had is lost, even if it was acknowledged. Its seat can then be sold again.")
		fmt.Fprintln(out, "A write across groups may lose only its part in these, so check for journeys that are half sold.")
	}
	if p.overwritesStandby() {
		fmt.Fprintf(out, "The standby, %s, will copy the result over what it has.\n", s.newest.Site.Other)
	}
	if p.backup != nil {
		p.printBackups(out)
	}
	if err := p.errStranded(); err != nil {
		fmt.Fprintf(out, "Some groups stay stopped: %v.\n", err)
	}
	for _, n := range p.loss.Newcomers {
		fmt.Fprintf(out, "%s, which waits at %s, joins the cluster.\n", n.Name, n.Client)
	}
	if len(p.loss.Nodes) > 0 {
		var names []string
		for _, id := range p.loss.Nodes {
			names = append(names, s.newest.Node(id).Name)
		}
		fmt.Fprintf(out, "These nodes are given up for good: %s. They must be destroyed or powered off, because three that run unseen are a majority.\n", list(names))
	}
}

// LosesMap reports whether group 0 is founded again.
func (p *Plan) LosesMap() bool { return slices.Contains(p.loss.Groups, placement.Meta) }

// Lost returns the data groups that are founded again or refilled. The value is true for one that takes nothing from a survivor's log.
func (p *Plan) Lost() map[placement.GroupID]bool {
	lost := map[placement.GroupID]bool{}
	for _, g := range slices.Concat(p.loss.Groups, p.refilled) {
		lost[g] = p.kept[g] == nil
	}
	delete(lost, placement.Meta)
	return lost
}

func (p *Plan) printBackups(out io.Writer) {
	cluster, manifests := p.survey.newest.Cluster, p.backup.Manifests()
	if len(p.refilled) == 0 {
		if p.restore.unfinished {
			fmt.Fprintln(out, "The backup is not used, because the unfinished restore will fill the groups.")
		} else if len(manifests) == 1 && manifests[0].Cluster != cluster {
			fmt.Fprintf(out, "The backup is not used. It is of another cluster, %s, and no log is seen to be from before a restore.\n", manifests[0].Cluster)
		}
		return
	}
	toldOfArchive := false
	for _, m := range manifests {
		switch since := m.Started.UTC().Format("2006-01-02 15:04:05 MST"); {
		case !m.Archived:
			fmt.Fprintf(out, "Groups %s are filled from the backup of cluster %s, and those slots lose every write since %s.\n", list(p.refilled), m.Cluster, since)
		case toldOfArchive: // An archive comes as two backups.
			continue
		default:
			toldOfArchive = true
			fmt.Fprintf(out, "Groups %s are filled from the archive of cluster %s, which has every write until %s, and some later ones.\n", list(p.refilled), m.Cluster, since)
		}
		if m.Cluster != cluster {
			fmt.Fprintf(out, "That backup is of another cluster than this one, %s.\n", cluster)
		}
		if m.Unproven != "" {
			fmt.Fprintf(out, "That backup is unproven: %s.\n", m.Unproven)
		}
	}
	if len(manifests) > 1 {
		fmt.Fprintln(out, "Each slot comes from the backup that has its newest copy.")
	}
}

func list[T any](items []T) string {
	words := make([]string, len(items))
	for i, item := range items {
		words[i] = fmt.Sprint(item)
	}
	return strings.Join(words, ", ")
}
