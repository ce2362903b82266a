package rescue

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/cluster"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/ops/backup"
)

// Groups lose their majorities at random steps of handoffs, of merges and of earlier recoveries, and leave stale logs or none.
// The plan, the map, the states and the backups are the real ones. Consensus, the steps of a handoff and the refill are played here.

var seeds = flag.Int("seeds", 40, "how many random histories to play")

const storyGroups = 4

// Each of these slots has one key, whose value only grows.
var watched, seatKey = []uint16{100, 5000, 5001, 9000, 16000}, []byte("seat")

type story struct {
	*testing.T
	dice   *rand.Rand
	told   []string
	maps   []*placement.Map // that a survivor may have as its newest
	groups [1 + storyGroups]storyGroup
	writes int
	floor  map[uint16]int  // the least that each slot may have
	undone map[[2]int]bool // the slots and values that an earlier loss has taken out of the history
	backup *backup.Refill
	saved  map[uint16]int // what that has

	fillsLast bool // Groups stay closed until all have been founded again, and are not filled one by one.
}

type storyGroup struct {
	term uint64
	log  []*kv.Frozen // each state since it was last founded
	now  *kv.State    // nil if it has no survivor
	lost bool
}

func TestEachSlotStaysAsNewAsItsBestSurvivingCopy(t *testing.T) {
	chosen := []uint64{319} // A handoff is under way among slots that go back to a retired group.
	for seed := range uint64(*seeds) {
		chosen = append(chosen, seed)
	}
	for _, seed := range chosen {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newStory(t, seed)
			for range 3 {
				s.goOn(s.dice.IntN(120))
				s.loseGroups()
				for s.goOn(s.dice.IntN(10)); s.recoverSome(); {
					s.goOn(s.dice.IntN(20))
				}
			}
			s.settle()
		})
	}
}

func newStory(t *testing.T, seed uint64) *story {
	s := &story{T: t, dice: rand.New(rand.NewPCG(seed, 0)), floor: map[uint16]int{}, undone: map[[2]int]bool{}}
	m, err := placement.Found("c", []placement.Node{{Name: "n1"}, {Name: "n2"}, {Name: "n3"}}, storyGroups)
	s.must(err)
	s.maps = []*placement.Map{m}
	for g := range s.groups {
		s.groups[g] = storyGroup{term: 1, now: kv.New(), log: []*kv.Frozen{kv.New().Freeze()}}
	}
	for _, slot := range watched {
		s.write(slot)
	}
	s.takeBackup()
	return s
}

func (s *story) tell(format string, args ...any) {
	s.told = append(s.told, fmt.Sprintf(format, args...))
}

func (s *story) expect(ok bool, format string, args ...any) {
	if !ok {
		s.Fatalf("%s\n%s", strings.Join(s.told, "\n"), fmt.Sprintf(format, args...))
	}
}

func (s *story) must(err error) { s.expect(err == nil, "%v", err) }

func (s *story) newest() *placement.Map { return s.maps[len(s.maps)-1] }

func (s *story) changeMap(change func(*placement.Map)) {
	next := s.newest().Next()
	change(next)
	s.maps = append(s.maps, next)
}

func (s *story) commit(g placement.GroupID, change func(*kv.Draft)) {
	state := s.groups[g].now
	overlay := kv.NewOverlay(state)
	draft := overlay.Draft(state.Now() + 1)
	change(draft)
	draft.Admit()
	state.Apply(overlay.Seal())
	s.groups[g].log = append(s.groups[g].log, state.Freeze())
}

func (s *story) thaw(frozen *kv.Frozen) *kv.State {
	var file bytes.Buffer
	_, err := frozen.WriteTo(&file)
	s.must(err)
	state, err := kv.Load(&file)
	s.must(err)
	return state
}

func valueIn(state *kv.State, slot uint16) int {
	for item := range state.All() {
		if item.Slot == slot {
			n, _ := strconv.Atoi(string(item.Value))
			return n
		}
	}
	return 0
}

func put(d *kv.Draft, slot uint16, value int) {
	d.Tx(slot).Put(seatKey, fmt.Append(nil, value), kv.Never)
}

func (s *story) goOn(steps int) {
	for range steps {
		switch slot, n := watched[s.dice.IntN(len(watched))], s.dice.IntN(40); {
		case n < 12:
			s.write(slot)
		case n < 18:
			s.order(slot, placement.GroupID(1+s.dice.IntN(storyGroups)))
		case n < 19:
			s.merge(placement.GroupID(2 + s.dice.IntN(storyGroups-1)))
		case n < 39:
			s.retire()
			s.handOver()
		default:
			s.takeBackup()
		}
	}
}

// write follows the table, and then each group that has dropped the slot. It reports whether any served.
func (s *story) write(slot uint16) bool {
	g := s.newest().GroupOf(slot)
	for hops := 0; hops < storyGroups && !s.groups[g].lost; hops++ {
		switch tenure := s.groups[g].now.Tx(slot).Tenure(); {
		case tenure.Serves():
			value := valueIn(s.groups[g].now, slot)
			s.expect(value >= s.floor[slot], "group %d serves %d for slot %d, and %d had survived", g, value, slot, s.floor[slot])
			s.writes++
			s.floor[slot] = s.writes
			s.tell("group %d writes %d to slot %d", g, s.writes, slot)
			s.commit(g, func(d *kv.Draft) { put(d, slot, s.writes) })
			return true
		case tenure.Stage == kv.Dropped:
			g = tenure.Partner
		}
	}
	return false
}

func (s *story) order(slot uint16, to placement.GroupID) {
	from := s.newest().GroupOf(slot)
	if !s.groups[placement.Meta].lost && from != to && s.newest().Groups[to].State == placement.InUse && !slices.ContainsFunc(s.newest().Handoffs, func(h placement.Handoff) bool { return h.Has(slot) }) {
		s.changeMap(func(m *placement.Map) {
			m.Handoffs = append(m.Handoffs, placement.Handoff{SlotRange: placement.SlotRange{First: slot, Last: slot, Group: from}, To: to})
		})
	}
}

// merge has a group give all its slots to the first.
func (s *story) merge(giver placement.GroupID) {
	if m := s.newest(); s.groups[placement.Meta].lost || len(m.Handoffs) > 0 || m.Groups[giver].State != placement.InUse {
		return
	}
	s.tell("group %d merges", giver)
	s.changeMap(func(m *placement.Map) {
		m.Groups[giver].State = placement.Merging
		for _, r := range m.Slots.Ranges() {
			if r.Group == giver {
				m.Handoffs = append(m.Handoffs, placement.Handoff{SlotRange: r, To: 1})
			}
		}
	})
}

// retire ends the merges that are over. A node that lags may still have any state of such a group.
func (s *story) retire() {
	for id := range placement.GroupID(len(s.groups)) {
		m, g := s.newest(), &s.groups[id]
		takes := slices.ContainsFunc(m.Handoffs, func(h placement.Handoff) bool { return h.To == id })
		if !s.groups[placement.Meta].lost && !g.lost && m.Emptied(id) && !takes {
			s.tell("group %d is retired", id)
			s.changeMap(func(m *placement.Map) { m.Groups[id] = placement.Group{State: placement.Retired} })
			g.lost = true
		}
	}
}

// handOver takes one step of some handoff.
func (s *story) handOver() {
	if len(s.newest().Handoffs) == 0 {
		return
	}
	h := s.newest().Handoffs[s.dice.IntN(len(s.newest().Handoffs))]
	giver, taker, controls := &s.groups[h.Group], &s.groups[h.To], !s.groups[placement.Meta].lost
	switch {
	case !h.Started() && controls:
		s.changeMap(func(m *placement.Map) {
			m.StartHandoffs(placement.NewView(m, 1), func(g placement.GroupID) bool { return !s.groups[g].lost })
		})
	case !h.Started() || giver.lost:
	case giver.now.Handed() >= h.Version && controls:
		seen := make([]placement.Sighting, len(s.groups))
		seen[h.Group].Handed = giver.now.Handed()
		s.changeMap(func(m *placement.Map) { m.FinishHandoffs(seen) })
		s.tell("the map has the end of %+v", h)
	case giver.now.Handed() < h.Version && !taker.lost:
		s.step(h, giver.now, taker.now)
	}
}

func (s *story) step(h placement.Handoff, giver, taker *kv.State) {
	g, tenure := h.To, taker.Tx(h.First).Tenure()
	switch {
	case tenure.Version >= h.Version:
		g, tenure = h.Group, kv.Tenure{Stage: kv.Dropped, Version: h.Version, Partner: h.To}
	case tenure.Stage != kv.Staged:
		tenure.Stage = kv.Staged
	case giver.Tx(h.First).Tenure().Stage != kv.Given:
		g, tenure = h.Group, kv.Tenure{Stage: kv.Given, Version: h.Version, Partner: h.To}
	default:
		tenure = kv.Tenure{Stage: kv.Taken, Version: h.Version, Partner: h.Group}
	}
	s.tell("group %d has %+v of %v", g, tenure, h.SlotRange)
	s.commit(g, func(d *kv.Draft) {
		for slot := range h.All() {
			if d.Tx(slot).SetTenure(tenure); tenure.Stage == kv.Taken && valueIn(giver, slot) > 0 {
				put(d, slot, valueIn(giver, slot))
			} else if tenure.Stage != kv.Given {
				d.Tx(slot).Delete(seatKey)
			}
		}
	})
}

// takeBackup reports whether it found every slot.
func (s *story) takeBackup() (whole bool) {
	for g := placement.GroupID(1); g <= storyGroups; g++ {
		if s.groups[g].lost && s.newest().Lives(g) {
			return false
		}
	}
	dir := s.TempDir()
	s.must(backup.Write(s.Context(), backup.At(dir), &backup.Manifest{Cluster: s.newest().Cluster, Groups: storyGroups}, func(w *backup.Writer) error {
		for g := placement.GroupID(1); g <= storyGroups; g++ {
			if s.newest().Lives(g) {
				s.must(w.Add(g, s.groups[g].now.Freeze(), s.groups[g].term))
			}
		}
		whole = len(w.Lacking()) == 0
		return nil
	}))
	if whole {
		var err error
		s.backup, err = backup.OpenRefill(s.Context(), nil, backup.At(dir))
		s.must(err)
		s.saved = map[uint16]int{}
		s.must(backup.Read(s.Context(), backup.At(dir), func(item kv.Item) { s.saved[item.Slot], _ = strconv.Atoi(string(item.Value)) }))
		s.tell("a backup has %v", s.saved)
		for _, slot := range watched {
			s.expect(s.saved[slot] >= s.floor[slot], "it should have %v", s.floor)
		}
	}
	return whole
}

func (s *story) loseGroups() {
	for id := range s.groups {
		g := &s.groups[id]
		if g.lost = s.dice.IntN(3) > 0 || g.lost; !g.lost {
			continue
		}
		if g.log = g.log[:max(s.dice.IntN(len(g.log)+1), s.dice.IntN(len(g.log)+1))]; len(g.log) == 0 {
			g.now = nil
		} else {
			g.now = s.thaw(g.log[len(g.log)-1])
		}
		s.tell("group %d is lost, and a survivor has %d of its states", id, len(g.log))
	}
	if s.groups[placement.Meta].lost {
		s.forgetMaps()
	}
	for _, slot := range watched {
		s.floor[slot] = s.saved[slot]
		for _, g := range s.groups[1:] {
			if g.now != nil && !s.undone[[2]int{int(slot), valueIn(g.now, slot)}] {
				s.floor[slot] = max(s.floor[slot], valueIn(g.now, slot))
			}
		}
		for value := s.floor[slot] + 1; value <= s.writes; value++ {
			s.undone[[2]int{int(slot), value}] = true
		}
	}
}

// forgetMaps goes back to an earlier map. A group that serves has one that is as new as its handoffs.
func (s *story) forgetMaps() {
	var acted uint64
	for _, g := range s.groups[1:] {
		if !g.lost {
			in := g.now.Inventory()
			acted = max(acted, in.NewestTenure())
		}
	}
	for len(s.maps) > 1 && s.newest().Version > acted && s.dice.IntN(4) > 0 {
		s.maps = s.maps[:len(s.maps)-1]
	}
	s.tell("the newest map is %d, with %+v", s.newest().Version, s.newest().Handoffs)
}

func (s *story) survey() *survey {
	found := &survey{
		heard: &cluster.Overview{Slots: s.newest().Slots}, newest: s.newest(), versions: map[placement.NodeID]uint64{1: 1, 2: 1, 3: 1},
		replicas: map[placement.GroupID][]group.Survivor{}, inventories: make([]*kv.Inventory, len(s.groups)),
		told: EmptyLogs{Refill: []int{1, 2, 3, 4}}, // No story adds a group after its restore.
	}
	voters := membership.Config{Index: 1, Voters: []membership.ID{membership.Founder(1), membership.Founder(8), membership.Founder(9)}}
	for id := range placement.GroupID(len(s.groups)) {
		g := s.groups[id]
		if g.now == nil {
			continue
		}
		r := group.Survivor{Replica: consensus.Survivor{ID: voters.Voters[0], End: consensus.Position{Term: g.term, Index: uint64(len(g.log))}, Config: voters}}
		r.Group, r.Handed, r.Serving, r.Margin.Commits = id, g.now.Handed(), !g.lost, !g.lost
		if found.replicas[id] = []group.Survivor{r}; id != placement.Meta {
			found.inventories[id] = new(g.now.Inventory())
		}
	}
	return found
}

// recoverSome runs the command, which may be interrupted. It reports whether there was anything to do.
func (s *story) recoverSome() bool {
	p := &Plan{survey: s.survey(), backup: s.backup}
	if s.must(p.decide()); p.loss.IsEmpty() {
		return false
	}
	s.tell("the plan is %+v; kept: %v; filled: %v", p.loss, p.kept, p.filled)
	s.changeMap(func(m *placement.Map) {
		if s.groups[placement.Meta].lost {
			m.Version += 1000
		}
		s.must(m.Abandon(p.loss, p.survey.view()))
	})
	s.maps = s.maps[len(s.maps)-1:]
	interrupted := s.dice.IntN(2) == 0
	for _, g := range p.loss.Groups {
		if !interrupted || s.dice.IntN(2) == 0 {
			s.refound(p, g)
		}
	}
	return true
}

func (s *story) refound(p *Plan, id placement.GroupID) {
	s.tell("group %d is founded again", id)
	g, order := &s.groups[id], refounding{Refounding: consensus.Refounding{Group: id}, Fitting: p.fitting(id)}
	if g.now == nil {
		g.now = kv.New()
	}
	order.prepare(g.now, s.newest())
	g.lost, g.term, g.log = false, g.term+termsSkipped, nil
	if s.fillsLast {
		g.log = []*kv.Frozen{g.now.Freeze()}
	} else {
		s.refill(p, id)
	}
}

func (s *story) refill(p *Plan, id placement.GroupID) {
	s.commit(id, func(d *kv.Draft) {
		for _, slot := range watched {
			if p.filled[id].Has(slot) {
				put(d, slot, s.saved[slot])
			}
		}
		if slices.Contains(p.refilled, id) {
			d.SetRestoration(kv.Restoration{Backup: p.backup.ID()})
		}
	})
}

// settle requires that every handoff ends, that one group serves each slot, and that the cluster can be backed up.
func (s *story) settle() {
	for steps := 0; len(s.newest().Handoffs) > 0; steps++ {
		s.expect(steps < 10_000, "%+v never end", s.newest().Handoffs)
		s.handOver()
	}
	for _, slot := range watched {
		s.expect(s.write(slot), "no group serves slot %d", slot)
		for id, g := range s.groups[1:] {
			owns := s.newest().GroupOf(slot) == placement.GroupID(1+id)
			s.expect(owns == (!g.lost && g.now.Tx(slot).Tenure().Serves() && valueIn(g.now, slot) > 0), "group %d and the map differ over slot %d", 1+id, slot)
		}
	}
	s.expect(s.takeBackup(), "a backup would never end")
}
