package cluster

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/harrowgate/tappet/internal/base/release"
	"github.com/harrowgate/tappet/internal/core/archiving"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/standby"
	"github.com/harrowgate/tappet/internal/format"
)

// This file is what a member answers to `TAPPET <verb> [json]` on its client
// port. Package admin is the other end.

// Identity is the answer to "identify".
type Identity struct {
	placement.Node        // with a Nonce only if its directory is empty
	Cluster        string `json:"cluster,omitempty"` // that it belongs to
	Build
}

// A Build is the program that a node runs.
type Build struct {
	Release string       `json:"release,omitempty"`
	Levels  format.Range `json:"levels,omitzero"` // that it speaks
}

// Overview is the answer to "overview": the cluster, as far as one node has heard.
type Overview struct {
	Cluster   string               `json:"cluster"`
	Version   uint64               `json:"version"` // of the map
	Level     format.Level         `json:"level"`
	Unsaved   bool                 `json:"unsaved,omitempty"` // The map on the node's disk has an earlier level.
	Slots     *placement.SlotTable `json:"slots,omitempty"`
	Splitting Splitting            `json:"splitting,omitzero"`
	Repairs   []placement.Repair   `json:"repairs,omitempty"`
	Archive   *archiving.Overview  `json:"archive,omitempty"`
	Standby   *standby.Status      `json:"standby,omitempty"`
	FormerIDs []string             `json:"former_ids,omitempty"`
	// Unsettled counts the groups that are moving, or have yet to.
	Unsettled int             `json:"unsettled"`
	Load      Load            `json:"load"` // of all data groups, in operations a second
	Nodes     []NodeOverview  `json:"nodes"`
	Groups    []GroupOverview `json:"groups"` // by GroupID
}

// Splitting is what a split has left to do. It is the zero value if none is under way.
type Splitting struct {
	Slots    int  `json:"slots"`              // that have yet to reach their groups
	Founding int  `json:"founding,omitempty"` // the groups that have yet to be founded
	NoRoom   bool `json:"no_room,omitempty"`  // some slots wait for memory
}

func (s Splitting) String() string {
	line := fmt.Sprintf("%d slots have yet to move", s.Slots)
	if s.Founding > 0 {
		line += fmt.Sprintf("; %d new groups are being founded, which needs all of their nodes to be up", s.Founding)
	}
	if s.NoRoom {
		line += "; some wait for a node that has no room for a second copy of them, so delete keys, add nodes or raise --memory-bytes"
	}
	return line
}

// A NodeOverview is a node that has not been removed.
type NodeOverview struct {
	placement.Node
	Up       bool `json:"up"`
	Replicas int  `json:"replicas"` // by the map, moves included
	Leads    int  `json:"leads"`    // data groups
	Load     Load `json:"load"`     // of those, in operations a second
}

// A GroupOverview is a group.
type GroupOverview struct {
	ID        placement.GroupID    `json:"id"`
	Slots     string               `json:"slots,omitempty"`
	Leader    placement.NodeID     `json:"leader"`    // 0 if no node that is up claims it
	Preferred placement.NodeID     `json:"preferred"` // the leader that the map wants
	Term      uint64               `json:"term"`
	Members   []placement.NodeID   `json:"members"`
	Moving    bool                 `json:"moving,omitempty"`
	Founding  bool                 `json:"founding,omitempty"` // a split has added it, and it holds nothing yet
	State     placement.GroupState `json:"state,omitempty"`
	Load      Load                 `json:"load"`
	group.Condition
}

// A Verb is an administrative command. Its argument and its result are JSON.
type Verb = func(ctx context.Context, arg []byte) (any, error)

// Running makes a verb fail until the member runs.
func (m *Member) Running(do Verb) Verb {
	return func(ctx context.Context, arg []byte) (any, error) {
		if err := m.started(); err != nil {
			return nil, err
		}
		return do(ctx, arg)
	}
}

// Verbs returns the administrative commands.
func (m *Member) Verbs() map[string]Verb {
	running := m.Running
	return map[string]Verb{
		"identify":   func(context.Context, []byte) (any, error) { return m.identity(), nil },
		"reserve":    WithArg(m.reserve),
		"release":    WithArg(m.release),
		"found":      WithArg(m.found),
		"overview":   running(func(context.Context, []byte) (any, error) { return m.Overview(), nil }),
		"replicas":   running(m.replicas),
		"remove":     running(WithArg(m.remove)),
		"config":     running(WithArg(m.configure)),
		"split":      running(WithArg(m.split)),
		"upgrade":    running(WithArg(m.upgrade)),
		"reset-time": running(WithArg(m.resetTime)),
		"relay":      running(WithArg(m.relay)),
		"ticket":     running(func(context.Context, []byte) (any, error) { return m.ticket(m.vouches.Load()), nil }),
		"vouch":      running(WithArg(m.vouch)),
	}
}

// Needed is false for a group that has yet to get slots, or has given all of them away for good.
func (g GroupOverview) Needed() bool {
	return !g.Founding && (g.State == placement.InUse || g.Slots != "")
}

// LiveGroups leaves out those that are retired.
func (o *Overview) LiveGroups() []GroupOverview {
	return slices.DeleteFunc(slices.Clone(o.Groups), func(g GroupOverview) bool { return g.State == placement.Retired })
}

// An Addressee says whom a request is for, since an address may have passed to another node, of any cluster.
type Addressee struct {
	Cluster string           `json:"cluster"`
	Node    placement.NodeID `json:"node,omitempty"` // 0: any member
}

// CheckAddressee fails unless a request is for this node.
func (m *Member) CheckAddressee(to Addressee) error {
	switch v := m.View(); {
	case to.Cluster != v.Map.Cluster:
		return fmt.Errorf("the node at this address belongs to another cluster, %s", v.Map.Cluster)
	case to.Node != 0 && to.Node != v.Self:
		return fmt.Errorf("the node at this address is now %s@%d", m.config.Name, v.Self)
	}
	return nil
}

// replicas takes an Addressee, unless the caller wants whichever node is here.
func (m *Member) replicas(_ context.Context, arg []byte) (any, error) {
	var to *Addressee
	if len(arg) > 0 {
		if err := json.Unmarshal(arg, &to); err != nil {
			return nil, fmt.Errorf("bad argument: %w", err)
		}
	}
	if to != nil {
		if err := m.CheckAddressee(*to); err != nil {
			return nil, err
		}
	}
	return m.withController(m.store.Status().Groups), nil
}

// Vouched is the answer to "vouch", in groups.
type Vouched struct {
	Trusted int `json:"trusted"`
	Refused int `json:"refused"` // known to have lost something
	Saving  int `json:"saving"`  // to be trusted once a snapshot has been saved
}

// A Vouch is an operator's word. It counts once, and only in the process that gave out the ticket:
// a copy that comes later would speak for a disk that nobody has looked at.
type Vouch struct {
	Ticket string `json:"ticket"` // the answer to "ticket"
	Force  bool   `json:"force"`
}

func (m *Member) ticket(vouches uint64) string { return fmt.Sprint(m.nonce, "-", vouches) }

func (m *Member) vouch(ctx context.Context, word Vouch) (any, error) {
	if n := m.vouches.Load(); word.Ticket != m.ticket(n) || !m.vouches.CompareAndSwap(n, n+1) {
		return nil, fmt.Errorf("%s has restarted, or been vouched for, since that word was given; if it still waits and you are still sure, vouch again", m.config.Name)
	}
	m.config.Log.Warn("an operator vouches that this disk is current", "force", word.Force)
	before, after, err := m.store.Vouch(ctx, word.Force)
	if err != nil {
		return nil, fmt.Errorf("%s has not said whether it takes your word; see 'tappet status': %w", m.config.Name, err)
	}
	var v Vouched
	for i, g := range after {
		switch {
		case g.Copied:
			return nil, fmt.Errorf("the directory of %s is a copy, whose original could start again, so no word makes it count in group %d; "+
				"start the other nodes on their own directories, or run 'tappet salvage' on the copies and restore that into a new cluster", m.config.Name, g.Group)
		case g.Doubted && word.Force:
			v.Saving++
		case g.Doubted:
			v.Refused++
		case before[i].Doubted:
			v.Trusted++
		}
	}
	return v, nil
}

// WithArg makes a verb of a function.
func WithArg[Arg, Result any](do func(context.Context, Arg) (Result, error)) Verb {
	return func(ctx context.Context, raw []byte) (any, error) {
		var arg Arg
		if err := json.Unmarshal(raw, &arg); err != nil {
			return nil, fmt.Errorf("bad argument: %w", err)
		}
		return do(ctx, arg)
	}
}

func (m *Member) identity() Identity {
	id := Identity{Node: placement.Node{Name: m.config.Name, Zone: m.config.Zone, Addrs: m.config.Addrs}, Build: Build{release.Version(), format.Spoken}}
	if v := m.View(); v != nil {
		id.ID, id.Cluster = v.Self, v.Map.Cluster
	} else if !m.config.HasData {
		id.Nonce = m.nonce
	}
	return id
}

// Overview describes the cluster, or returns nil before the node belongs to one.
func (m *Member) Overview() *Overview {
	if m.View() == nil {
		return nil
	}
	v := m.lookout()
	o := &Overview{Cluster: v.Map.Cluster, Version: v.Map.Version, Level: v.Map.Level, Slots: v.Slots, Unsettled: v.Unsettled(), Load: m.Load()}
	o.Splitting, o.Repairs, o.Unsaved = v.splitting(), v.Repairs(), m.saved.Load().Level < o.Level
	o.FormerIDs = v.Map.RecordedIDs()
	if m.archiver != nil {
		o.Archive = m.archiver.Overview()
	}
	if m.siteAgent != nil {
		o.Standby = m.siteAgent.Status()
	}
	nodes := make([]NodeOverview, len(v.Map.Nodes)+1)
	for id := range nodes {
		nodes[id].Load.Known = !v.Peer(placement.NodeID(id)).Down // one that seems down may serve others
	}
	slots := make([][]string, len(v.Map.Groups))
	for _, r := range v.Slots.Joined() {
		slots[r.Group] = append(slots[r.Group], r.String())
	}
	for id, l := range v.leads {
		planned := v.Map.Groups[id]
		g := GroupOverview{
			ID: placement.GroupID(id), Leader: l.Node, Preferred: planned.Leader, Term: l.Term,
			Members: planned.Members, Moving: planned.Moving(), Founding: planned.Founding != nil, State: planned.State,
			Load: Load(l.Rate), Condition: l.Condition,
		}
		if g.ID != placement.Meta {
			g.Slots = strings.Join(slots[g.ID], ",")
			nodes[g.Leader].Leads++
			nodes[g.Leader].Load = nodes[g.Leader].Load.plus(l.Rate)
		}
		for _, id := range planned.Holders() {
			nodes[id].Replicas++
		}
		o.Groups = append(o.Groups, g)
	}
	for _, planned := range v.Map.Present() {
		n, p := nodes[planned.ID], v.Peer(planned.ID)
		n.Node, n.Up = planned, !p.Down
		n.Addrs, n.Nonce = p.Addrs, ""
		o.Nodes = append(o.Nodes, n)
	}
	return o
}

func (l lookout) splitting() Splitting {
	s := Splitting{Slots: l.Map.SlotsToHandOver()}
	for id, g := range l.Map.Groups {
		if g.Founding != nil {
			s.Founding++
		}
		s.NoRoom = s.NoRoom || s.Slots > 0 && l.leads[id].TakerFull
	}
	return s
}
