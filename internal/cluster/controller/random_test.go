package controller

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/cluster/gossip/news"
	"github.com/harrowgate/tappet/internal/cluster/view"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// A world plays a cluster for one controller. Its groups take a random time to arrive where the map sends them.
type world struct {
	*Controller
	random  *rand.Rand
	zones   int
	named   int
	plan    *placement.Map
	watcher *view.Watcher
	heard   *news.News
	seen    *placement.View
	now     time.Duration
	down    map[placement.NodeID]bool
	voters  map[placement.GroupID][]placement.NodeID
	sighted map[placement.GroupID]placement.Sighting
}

func (w *world) News() *news.News      { return w.heard }
func (w *world) View() *placement.View { return w.seen }
func (w *world) Offer(*placement.Map)  {}
func (w *world) Now() time.Duration    { return w.now }

func newWorld(t *testing.T, seed uint64, founders, zones int) *world {
	w := &world{random: rand.New(rand.NewPCG(seed, 1)), zones: zones, down: map[placement.NodeID]bool{},
		voters: map[placement.GroupID][]placement.NodeID{}, sighted: map[placement.GroupID]placement.Sighting{}}
	var nodes []placement.Node
	for range founders {
		nodes = append(nodes, *w.newNode())
	}
	var err error
	if w.plan, err = placement.Found("c", nodes, placement.GroupsFor(founders)); err != nil {
		t.Fatal(err)
	}
	w.plan.Settings.ReplaceAfter = 5 * time.Second
	w.Controller, w.watcher = New(w), view.NewWatcher(placement.NewView(w.plan, 1))
	w.look()
	return w
}

func (w *world) newNode() *placement.Node {
	w.named++
	return &placement.Node{Name: fmt.Sprint("n", w.named), Nonce: fmt.Sprint(w.named), Zone: fmt.Sprint("z", w.named%w.zones)}
}

func (w *world) up(ids []placement.NodeID) []placement.NodeID {
	return slices.DeleteFunc(slices.Clone(ids), func(id placement.NodeID) bool { return w.down[id] })
}

func (w *world) majorityUp(ids []placement.NodeID) bool { return 2*len(w.up(ids)) > len(ids) }

// look lets the groups act, and gives the controller their reports.
func (w *world) look() {
	w.heard = &news.News{Map: w.plan, Reports: map[placement.NodeID]*news.Report{}, Up: map[placement.NodeID]bool{}}
	for _, n := range w.plan.Nodes {
		w.heard.Reports[n.ID], w.heard.Up[n.ID] = &news.Report{Node: n.ID, Memory: placement.Memory{Limit: 1 << 30}}, !w.down[n.ID]
	}
	for id := range placement.GroupID(len(w.plan.Groups)) {
		switch g := &w.plan.Groups[id]; {
		case g.State == placement.Retired:
			delete(w.voters, id)
		case g.SeeksVoters():
			for _, node := range w.up(g.Members) {
				w.report(node, news.Claim{Group: id, Volunteer: placement.ReplicaID(node)})
			}
		default:
			w.act(id, g)
		}
	}
	w.seen, _ = w.watcher.Look(w.heard, nil, w.now)
}

func (w *world) report(from placement.NodeID, claim news.Claim) {
	w.heard.Reports[from].Leads = append(w.heard.Reports[from].Leads, claim)
}

func (w *world) act(id placement.GroupID, g *placement.Group) {
	if w.voters[id] == nil {
		w.voters[id] = g.Members
	}
	s := w.sighted[id]
	awaited := func(node placement.NodeID) bool { return w.down[node] && !slices.Contains(w.voters[id], node) }
	if w.random.IntN(2) == 0 && w.majorityUp(w.voters[id]) && w.majorityUp(g.Members) && !slices.ContainsFunc(g.Members, awaited) {
		s.Arrived, w.voters[id] = g.Epoch, g.Members
	}
	for _, h := range w.plan.Handoffs {
		if h.Started() && h.Group == id && w.random.IntN(3) > 0 {
			s.Handed = h.Version
		}
	}
	s.LedgerEmpty = true
	w.sighted[id] = s
	if up := w.up(w.voters[id]); len(up) > 0 {
		claim := news.Claim{Group: id, Term: 1, Sighting: s}
		claim.Commits = w.majorityUp(w.voters[id])
		w.report(up[0], claim)
	}
}

func (w *world) ask(c Change) error {
	w.look()
	next := w.plan.Next()
	err := c.apply(w.seen, w.heard, next)
	if err == nil {
		w.plan = next
	}
	return err
}

func (w *world) round() {
	w.now += time.Second
	w.look()
	next := w.plan.Next()
	if w.steer(next, knowledge{w.heard, w.seen}); !next.SamePlaces(w.plan) {
		w.plan = next
	}
}

// kill spares a node that some group needs for its majority.
func (w *world) kill(id placement.NodeID) {
	w.down[id] = true
	for _, voters := range w.voters {
		w.down[id] = w.down[id] && w.majorityUp(voters)
	}
}

// disturb makes one thing happen. The controller may refuse an operator's change, as it would in life.
func (w *world) disturb() {
	present := w.plan.Present()
	switch n := present[w.random.IntN(len(present))]; w.random.IntN(8) {
	case 0:
		w.kill(n.ID)
	case 1:
		for _, other := range present {
			if other.Zone == n.Zone {
				w.kill(other.ID)
			}
		}
	case 2:
		w.down[n.ID] = false
	case 3:
		for range 1 + w.random.IntN(3) {
			_ = w.ask(Change{Join: w.newNode()})
		}
	case 4:
		_ = w.ask(Change{Remove: n.Name})
	case 5:
		_ = w.ask(Change{Groups: w.plan.DataGroups() + 1 + w.random.IntN(4)})
	}
}

func (w *world) settles() bool {
	for range 500 {
		w.round()
		if w.look(); w.seen.Unsettled() == 0 && len(w.plan.Handoffs) == 0 {
			return true
		}
	}
	return false
}

func TestEveryStepEndsAndTheMapSettlesOnceTheNodesAreBack(t *testing.T) {
	for seed := range 300 {
		w, settled := newWorld(t, uint64(seed), 3+seed%7, 1+seed%4), make(chan bool, 1)
		go func() {
			for range 20 {
				w.round()
				w.disturb()
			}
			clear(w.down)
			settled <- w.settles()
		}()
		select {
		case ok := <-settled:
			if !ok {
				t.Errorf("with seed %d, %d groups never settle", seed, w.seen.Unsettled())
			}
		case <-time.After(time.Minute):
			t.Fatalf("with seed %d, a step does not end", seed)
		}
	}
}

func TestNewcomersThatDiedAtOnceCanBeRemoved(t *testing.T) {
	for lived := range 4 {
		w := newWorld(t, 1, 5, 1)
		w.plan.Settings.ReplaceAfter = time.Hour
		for range 5 {
			if err := w.ask(Change{Join: w.newNode()}); err != nil {
				t.Fatal(err)
			}
		}
		for range lived {
			w.round()
		}
		newcomers := w.plan.Present()[5:]
		for _, n := range newcomers {
			w.kill(n.ID)
		}
		for range 8 {
			w.round()
		}
		for _, n := range newcomers {
			if err := w.ask(Change{Remove: n.Name}); err != nil {
				t.Fatalf("%s lived for %d s, and its removal got: %v", n.Name, lived, err)
			}
		}
		if !w.settles() || len(w.plan.Present()) != 5 {
			t.Errorf("after they lived for %d s, %d nodes and %d handoffs are left", lived, len(w.plan.Present()), len(w.plan.Handoffs))
		}
	}
}
