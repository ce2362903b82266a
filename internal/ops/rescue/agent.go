// Package rescue brings back, in place, the groups that have lost their majority for good. Rules such as F1 are those of spec/recover.md.
//
//	Survey, Plan.Run (the operator's machine) -> TAPPET survivors|inventory|abandon|refound -> Agent (each node)
package rescue

import (
	"context"
	"encoding/json"
	"errors"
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
		"survivors": onlyBySlot(a.Member.Running(cluster.WithArg(a.survivors))),
		"inventory": a.Member.Running(cluster.WithArg(a.inventory)),
		"abandon":   onlyBySlot(a.Member.Running(cluster.WithArg(a.abandon))),
		"refound":   onlyBySlot(a.Member.Running(cluster.WithArg(a.refound))),
	}
}

// rules are part of each request that release 1.0 also makes. Its command counts on the node to refuse what would drop a last copy, which is now the plan's job.
type rules struct {
	BySlot bool `json:"by_slot"`
}

var (
	ourRules          = rules{BySlot: true}
	errEarlierCommand = errors.New("this program is too old to recover the node; use the version of tappet that the nodes run")
)

func onlyBySlot(verb cluster.Verb) cluster.Verb {
	return func(ctx context.Context, arg []byte) (any, error) {
		if theirs := new(rules); json.Unmarshal(arg, theirs) == nil && *theirs != ourRules {
			return nil, errEarlierCommand
		}
		return verb(ctx, arg)
	}
}

type surveyRequest struct {
	rules
	cluster.Addressee
}

// A report is what one node has.
type report struct {
	Map        []byte           `json:"map"`
	Replicas   []group.Survivor `json:"replicas"`
	Applicants []placement.Node `json:"applicants,omitempty"`
	Clock      int64            `json:"clock"` // in Unix milliseconds
	Steady     time.Duration    `json:"steady"`
	// BySlot is false from an earlier release, which would ignore a loss's corrections and an order's kept slots.
	BySlot bool `json:"by_slot"`
}

func (a *Agent) survivors(ctx context.Context, to cluster.Addressee) (r report, _ error) {
	if err := a.Member.CheckAddressee(to); err != nil {
		return r, err
	}
	saved, replicas, err := a.Loop().Survivors(ctx)
	if err != nil {
		return r, err
	}
	return report{saved.Encode(), replicas, a.Member.Applicants(), a.Loop().AgreedTime().UnixMilli(), a.Member.Steady(), true}, nil
}

type inventoryRequest struct {
	cluster.Addressee
	Group placement.GroupID `json:"group"`
	// Whole asks for the state at the end of the log, committed or not.
	Whole bool `json:"whole,omitempty"`
	// Ledger names the items that are wanted.
	Ledger [][]byte `json:"ledger,omitempty"`
}

func (a *Agent) inventory(ctx context.Context, req inventoryRequest) (kv.Inventory, error) {
	if err := a.Member.CheckAddressee(req.Addressee); err != nil {
		return kv.Inventory{}, err
	}
	return a.Loop().Inventory(ctx, req.Group, req.Whole, req.Ledger)
}

type abandonment struct {
	rules
	Cluster string `json:"cluster"`
	placement.Loss
}

func (a *Agent) abandon(ctx context.Context, order abandonment) (version uint64, _ error) {
	return a.Member.Abandon(ctx, order.Cluster, order.Loss)
}

type refounding struct {
	rules
	cluster.Addressee
	consensus.Refounding
	kv.Fitting
	Map []byte `json:"map"` // from which the table of slots follows
	Now int64  `json:"now"` // in Unix milliseconds, by most clocks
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
	return true, a.Loop().Refound(ctx, order.Refounding, func(state *kv.State) error { order.prepare(state, m); return nil })
}

// prepare turns the state at the end of the source's log into the one on which the group is founded.
func (order *refounding) prepare(state *kv.State, m *placement.Map) {
	if order.Group == placement.Meta {
		return
	}
	if order.Backup != 0 && len(order.Kept) == 0 {
		state.Reset()
	}
	state.FitTo(order.Group, order.Fitting, m)
	command.BeginEras(state, order.Now)
	state.SpendUntil(order.Now)
	if m.Level.StagesCatalogs() { // L9 of spec/functions.md
		state.ReplaceCatalog(command.Staged(state.Catalog()))
	}
	if order.Backup != 0 {
		state.CloseFor(order.Backup)
	}
	if !state.Restoration().Backup.IsRefill() {
		state.ForgetProgress()
	}
}
