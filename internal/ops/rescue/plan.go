package rescue

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/ops/admin"
	"github.com/harrowgate/tappet/internal/ops/backup"
)

// A Plan is what a rescue would do. Making one changes nothing.
type Plan struct {
	admin  admin.Admin
	addr   string
	backup *backup.Refill // or nil
	survey *survey

	loss     placement.Loss
	refilled []placement.GroupID // from the backup; an earlier run may have founded them
	stranded []placement.GroupID // which need a backup, and have none
	waiting  int                 // groups that do not commit, although a majority of their replicas answers
}

// MakePlan looks at the cluster of the node at addr. The backup is a directory, or "" if there is none.
func MakePlan(ctx context.Context, a admin.Admin, addr, backupDir string) (p *Plan, err error) {
	p = &Plan{admin: a, addr: addr}
	if p.survey, err = takeSurvey(ctx, a, addr); err != nil {
		return nil, err
	}
	if backupDir != "" {
		if p.backup, err = backup.OpenRefill(ctx, backupDir, a.Progress); err != nil {
			return nil, err
		}
	}
	for g := range placement.GroupID(len(p.survey.newest.Groups)) {
		if err := p.judge(g); err != nil {
			return nil, err
		}
	}
	if slices.Contains(p.loss.Groups, placement.Meta) {
		p.loss.Newcomers = p.survey.applicants
	}
	if p.loss.IsEmpty() && len(p.refilled) == 0 {
		return nil, p.whyNothing()
	}
	// This is a trial, so that a plan which cannot work is refused before it is shown.
	return p, p.survey.newest.Next().Abandon(p.loss, p.survey.view())
}

// judge is F1.
func (p *Plan) judge(g placement.GroupID) error {
	s := p.survey
	planned, source := s.newest.Groups[g], s.source(g)
	if planned.State == placement.Retired {
		return nil
	}
	if source.Restoring && source.Backup.IsRefill() {
		if p.backup == nil || p.backup.ID() != source.Backup {
			return fmt.Errorf("group %d is being filled from a backup; give that one with --backup, to finish", g)
		}
		p.refilled = append(p.refilled, g)
	}
	missed, hasMajority := consensus.Missed(s.survivors(g))
	needsBackup := s.needsBackup(g)
	switch {
	case s.commits(g):
		return nil
	case planned.SeeksVoters(): // It has no data, and moves by itself once its nodes are given up.
		if !s.view().MajorityUp(planned.Members) {
			p.giveUp(planned.Members)
		}
		return nil
	case hasMajority:
		p.waiting++
		return nil
	case needsBackup && p.backup == nil:
		p.stranded = append(p.stranded, g)
		return nil
	case needsBackup:
		p.refilled = append(p.refilled, g)
	}
	p.loss.Groups = append(p.loss.Groups, g)
	p.giveUp(slices.Concat(planned.Holders(), membership.Nodes(missed)))
	return nil
}

// giveUp adds those of the nodes that are down to the loss.
func (p *Plan) giveUp(nodes []placement.NodeID) {
	for _, id := range nodes {
		if !p.survey.isUp(id) && !slices.Contains(p.loss.Nodes, id) {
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
	var blank, behind []placement.GroupID
	for _, g := range p.stranded {
		if p.survey.source(g).Replica.HasLog() {
			behind = append(behind, g)
		} else {
			blank = append(blank, g)
		}
	}
	var lacks []string
	var advice string
	if len(blank) > 0 {
		lacks = append(lacks, "any data of groups "+list(blank))
	}
	if len(behind) > 0 {
		lacks = append(lacks, "the slots that were last handed to groups "+list(behind))
		advice = ". 'tappet salvage --accept-loss' can make a backup of what the survivors do have, while they are stopped"
	}
	return fmt.Errorf("no node that is up has %s; give a backup with --backup, or bring back one of their nodes before it is given up%s", strings.Join(lacks, ", or "), advice)
}

// Print says what would be done, and what may be lost.
func (p *Plan) Print(out io.Writer) {
	s := p.survey
	for _, g := range p.loss.Groups {
		source := s.source(g)
		switch slots := s.heard.Groups[g].Slots; {
		case g == placement.Meta:
			fmt.Fprintln(out, "Group 0 gets the newest map that any node has.")
		case len(slots) == 0:
			fmt.Fprintf(out, "Group %d has no slots.\n", g)
		case source.Replica.HasLog() && s.needsBackup(g):
			fmt.Fprintf(out, "Group %d (slots %s) discards the log of %s, which lacks the slots that the group was last handed.\n",
				g, slots, s.newest.Node(source.Replica.ID.Node()).Name)
		case source.Replica.HasLog():
			fmt.Fprintf(out, "Group %d (slots %s) goes on from the log of %s, which has %d keys and ends at entry %d.\n",
				g, slots, s.newest.Node(source.Replica.ID.Node()).Name, source.Keys, source.Replica.End.Index)
		case slices.Contains(p.refilled, g):
			fmt.Fprintf(out, "Group %d (slots %s) has no survivor.\n", g, slots)
		}
	}
	if len(p.loss.Groups) > 0 {
		fmt.Fprintln(out, "\nAny write that only the lost nodes had is lost, even if it was acknowledged. Its seat can then be sold again.")
		fmt.Fprintln(out, "A write across groups may lose only its part in these, so check for journeys that are half sold.")
	}
	if len(p.refilled) > 0 {
		fmt.Fprintf(out, "Groups %s are filled from the backup of cluster %s, and lose every write since %s.\n",
			list(p.refilled), p.backup.Cluster, p.backup.Started.Format("2006-01-02 15:04:05 MST"))
		if p.backup.Cluster != s.newest.Cluster {
			fmt.Fprintf(out, "That backup is of another cluster than this one, %s.\n", s.newest.Cluster)
		}
		if p.backup.Unproven != "" {
			fmt.Fprintf(out, "That backup is unproven: %s.\n", p.backup.Unproven)
		}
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

func list[T any](items []T) string {
	words := make([]string, len(items))
	for i, item := range items {
		words[i] = fmt.Sprint(item)
	}
	return strings.Join(words, ", ")
}
