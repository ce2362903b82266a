// Package rescue brings back, in place, the groups that have lost their majority for good. Rules such as F1 are those of spec/recover.md.
//
//	Survey, Plan.Run (the operator's machine) -> TAPPET survivors|abandon|refound -> Agent (each node)
package rescue

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/harrowgate/tappet/internal/cluster"
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/node/loop"
)

// An Agent is a node's end of a rescue.
type Agent struct {
	Member *cluster.Member
	Loop   func() *loop.Loop // nil while the node is starting
}

// Verbs returns the administrative commands.
func (a *Agent) Verbs() map[string]cluster.Verb {
	return map[string]cluster.Verb{
		"survivors": a.Member.Running(cluster.WithArg(a.survivors)),
		"abandon":   a.Member.Running(cluster.WithArg(a.abandon)),
		"refound":   a.Member.Running(cluster.WithArg(a.refound)),
	}
}

// A report is what one node has.
type report struct {
	Map        []byte           `json:"map"`
	Replicas   []group.Survivor `json:"replicas"`
	Applicants []placement.Node `json:"applicants,omitempty"`
}

func (a *Agent) survivors(ctx context.Context, to cluster.Addressee) (r report, _ error) {
	if err := a.Member.CheckAddressee(to); err != nil {
		return r, err
	}
	saved, replicas, err := a.Loop().Survivors(ctx)
	if err != nil {
		return r, err
	}
	return report{saved.Encode(), replicas, a.Member.Applicants()}, nil
}

type abandonment struct {
	Cluster string `json:"cluster"`
	placement.Loss
}

func (a *Agent) abandon(ctx context.Context, order abandonment) (version uint64, _ error) {
	return a.Member.Abandon(ctx, order.Cluster, order.Loss)
}

type refounding struct {
	cluster.Addressee
	consensus.Refounding
	// Map and Slots say which slots the group has.
	Map   []byte               `json:"map"`
	Slots *placement.SlotTable `json:"slots"`
	// Stranded are the groups that need a backup, and have none. None of their keys may be dropped.
	Stranded []placement.GroupID `json:"stranded,omitempty"`
	// Backup is set if the group is to wait for one.
	Backup kv.BackupID `json:"backup,omitempty"`
}

func (a *Agent) refound(ctx context.Context, order refounding) (done bool, _ error) {
	if err := a.Member.CheckAddressee(order.Addressee); err != nil {
		return false, err
	}
	m, err := placement.Decode(order.Map)
	if err != nil {
		return false, err
	}
	if order.Slots == nil || len(order.Config.Voters) < placement.VotersMin {
		return false, errors.New("the order lacks a table of slots, or enough voters")
	}
	prepare := func(state *kv.State) error {
		if order.Backup != 0 {
			state.CloseFor(order.Backup)
		}
		if order.Group != placement.Meta {
			if keys := state.KeysOf(order.Stranded, order.Slots); keys > 0 {
				return fmt.Errorf("the log of group %d missed a split or a merge, and has the last copy of %d keys of other groups; "+
					"give a backup with --backup, which 'tappet salvage' can make from this node's directory while it is stopped", order.Group, keys)
			}
			state.FitTo(order.Group, order.Slots, m)
			command.BeginEras(state, time.Now().UnixMilli())
		}
		return nil
	}
	return true, a.Loop().Refound(ctx, order.Refounding, prepare)
}
