package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// A world has a load and a size for each slot, and plays the controller and the groups around a map.
// Every move and handoff takes one round, and a strain has lasted after as many rounds as leaders get to move in.
type world struct {
	t        *testing.T
	m        *Map
	load     [Slots]int
	bytes    [Slots]int64
	limits   func(NodeID) int64
	noise    *rand.Rand     // If set, each measurement of load is off by up to a twentieth.
	strained map[Strain]int // for so many rounds
	copies   int            // of whole groups and of ranges of slots
}

func newWorld(t *testing.T, nodes, groups int) *world {
	return &world{t: t, m: found(t, nodes, 1, groups), limits: func(NodeID) int64 { return 0 }}
}

func (w *world) spread(load int, bytes int64) {
	for slot := range Slots {
		w.load[slot], w.bytes[slot] = load, bytes
	}
}

// skew adds a load on a million seats that follows Zipf's law, as the benchmark's does.
func (w *world) skew(perSecond float64, seed uint64) {
	const harmonic, ranked = 14.4, 2000 // The ranks after these have 43% of the load between them.
	r := rand.New(rand.NewPCG(seed, 0))
	w.spread(int(perSecond*0.43/Slots), 0)
	for rank := 1.0; rank <= ranked; rank++ {
		w.load[r.IntN(Slots)] += int(perSecond / harmonic / rank)
	}
}

func (w *world) join(nodes int) {
	w.m = w.m.Next()
	for range nodes {
		w.m.Add(Node{Name: fmt.Sprint("n", len(w.m.Nodes)+1), Zone: "z0"})
	}
	w.m.ArrangeCells()
}

func (w *world) look() (*View, []Sighting) {
	v, seen := NewView(w.m, 1), make([]Sighting, len(w.m.Groups))
	for slot := range uint16(Slots) {
		s := &seen[w.m.GroupOf(slot)]
		s.Load, s.Bytes = s.Load+w.load[slot], s.Bytes+w.bytes[slot]
	}
	above, loadAbove := make([]int64, len(seen)), make([]int, len(seen))
	for slot := Slots - 1; slot >= 0; slot-- {
		g := w.m.GroupOf(uint16(slot))
		s, cutBytesMax := &seen[g], Memory{Limit: w.limits(w.m.Groups[g].Leader)}.CutBytesMax()
		if above[g] += w.bytes[slot]; min(above[g], s.Bytes-above[g]) > s.Cut.Bytes && s.Cut.Bytes < cutBytesMax {
			s.Cut = Cut{uint16(slot), above[g]}
		}
		if loadAbove[g] += w.load[slot]; s.Load >= BusyLoad && 2*loadAbove[g] > s.Load && s.Centre.Slot == 0 {
			s.Centre = Centre{uint16(slot), 2*w.load[slot] > s.Load}
		}
	}
	for g := range seen {
		seen[g].Arrived, seen[g].Handed, v.Bytes[g] = w.m.Groups[g].Epoch, w.m.Version, seen[g].Bytes
		seen[g].LedgerEmpty = true
		if w.noise != nil {
			seen[g].Load = seen[g].Load * (95 + w.noise.IntN(11)) / 100
		}
	}
	for i := range v.Peers {
		v.Peers[i].Memory.Limit = w.limits(NodeID(i + 1))
	}
	return v, seen
}

func (w *world) round() (changed bool) {
	v, seen := w.look()
	next := w.m.Next()
	w.copies += next.Moving()
	next.FinishMoves(seen)
	next.FinishHandoffs(seen)
	handed := len(w.m.Handoffs) - len(next.Handoffs)
	if w.copies += handed; handed == 0 { // Otherwise the measurements are out of date.
		next.FoundGroups(func(GroupID, NodeID) ReplicaID { return 1 }, func(GroupID) bool { return true })
		next.StartHandoffs(v, func(g GroupID) bool { return next.Groups[g].Founding == nil })
		before := w.strained
		w.strained = map[Strain]int{}
		next.Rebalance(v, seen, true, func(s Strain) bool { w.strained[s] = before[s] + 1; return before[s] >= 11 })
		next.StartMoves(v)
		next.BalanceLeaders(v, append(seen, make([]Sighting, len(next.Groups)-len(seen))...))
	}
	changed, w.m = !next.SamePlaces(w.m), next
	for s, rounds := range w.strained {
		changed = changed || s.Patience == 0 || rounds <= 12 // A group may stay idle, and have nowhere to go.
	}
	return changed
}

// settle returns the number of copies that it took.
func (w *world) settle() int {
	w.t.Helper()
	w.copies = 0
	for rounds := 0; w.round(); rounds++ {
		if rounds == 2000 {
			w.t.Fatal("the map never stops changing")
		}
	}
	if _, err := Decode(w.m.Encode()); err != nil || len(w.m.Handoffs) > 0 {
		w.t.Fatalf("the map has the handoffs %v, and the error %v", w.m.Handoffs, err)
	}
	return w.copies
}

// busiest returns the load that the busiest node leads, as a multiple of the mean.
func (w *world) busiest() float64 {
	led, all := make([]int, len(w.m.Nodes)+1), 0
	for slot, load := range w.load {
		led[w.m.Groups[w.m.GroupOf(uint16(slot))].Leader] += load
		all += load
	}
	return float64(slices.Max(led)*len(w.m.Nodes)) / float64(all)
}

// fullest returns the greatest part of its limit that any node uses.
func (w *world) fullest() (most float64) {
	v, _ := w.look()
	for _, n := range w.m.Nodes {
		most = max(most, newRoom(w.m, v).share(n.ID, 0))
	}
	return most
}

func (w *world) wantGroups(groups int) {
	w.t.Helper()
	if got := w.m.DataGroups(); got != groups {
		w.t.Errorf("there are %d groups, and not %d", got, groups)
	}
}

func TestGroupsGrowWithTheCells(t *testing.T) {
	for _, atOnce := range []int{1, 2, 22} {
		w := newWorld(t, 3, GroupsFor(3))
		w.spread(10, 1000)
		for len(w.m.Nodes) < 25 {
			w.join(atOnce)
			w.settle()
		}
		w.wantGroups(GroupsFor(25))
		if w.busiest() > 1.25 {
			t.Errorf("after nodes joined %d at a time, the busiest leads %.2f times the mean", atOnce, w.busiest())
		}
	}
}

func TestAChosenNumberIsRaisedOnceMostNodesWouldLeadNothing(t *testing.T) {
	w := newWorld(t, 5, 6)
	w.join(10)
	w.settle()
	w.wantGroups(GroupsFor(15))
}

func TestTheNumberOfGroupsStaysWithoutReasonToChangeIt(t *testing.T) {
	for name, c := range map[string]struct {
		nodes, groups int
		change        func(*world)
	}{
		"few were asked for":       {15, 4, func(*world) {}},
		"few still suffice":        {5, 6, func(w *world) { w.join(5) }},
		"no cell is new":           {5, 4, func(w *world) { w.join(4) }},
		"there are enough already": {5, 60, func(w *world) { w.join(10) }},
		"the load is small":        {5, 1, func(w *world) { w.load[1], w.load[9000] = 2400, 2400 }},
		"there is one node":        {1, 1, func(w *world) { w.spread(100, 0) }},
		"one slot has the data":    {5, 2, func(w *world) { w.spread(0, 1000); w.bytes[77] = 3 * LargeBytes }},
		"one node's limit is tiny": {10, 4, func(w *world) {
			w.spread(0, 1000)
			w.limits = func(id NodeID) int64 { return min(int64(id-1), 1)<<30 + 1<<20 }
		}},
		"splitting is off": {5, 1, func(w *world) { w.m.Settings.FixedGroups = true; w.spread(100, 1<<20); w.join(5) }},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, c.nodes, c.groups)
			c.change(w)
			w.settle()
			w.wantGroups(c.groups)
		})
	}
}

func TestOrdinarySkewOnOneCellCopiesNothing(t *testing.T) {
	for seed := range uint64(20) {
		w := newWorld(t, 5, GroupsFor(5))
		w.skew(2e6, seed)
		if copies := w.settle(); copies > 0 {
			t.Errorf("seed %d: %d copies were made", seed, copies)
		}
	}
}

func TestTooFewGroupsForTheLoadAreDivided(t *testing.T) {
	w := newWorld(t, 5, 1)
	w.spread(10, 0)
	w.settle()
	if groups := w.m.DataGroups(); w.busiest() > 1.26 || groups > GroupsFor(5) {
		t.Errorf("with %d groups, the busiest node leads %.2f times the mean", groups, w.busiest())
	}
}

func TestEachHotTrainGetsAGroupAndALeaderToItself(t *testing.T) {
	w, r := newWorld(t, 5, GroupsFor(5)), rand.New(rand.NewPCG(1, 1))
	for day := range 30 {
		train := uint16(r.IntN(Slots))
		w.spread(day%2, 1000)
		w.load[train] = 50_000
		home := w.m.GroupOf(train)
		w.settle()
		if slots, led := w.m.countSlots()[home], w.m.countLed()[w.m.Groups[home].Leader]; w.m.GroupOf(train) != home || slots != 1 || led != 1 {
			t.Fatalf("on day %d, the train's group has %d slots, and its leader leads %d groups", day, slots, led)
		}
	}
	w.wantGroups(GroupsFor(5))
}

func TestLargeGroupsAreDividedWhereTheirDataLies(t *testing.T) {
	w := newWorld(t, 5, 2)
	for slot := range 8 {
		w.bytes[100+slot] = LargeBytes * 2 / 5
	}
	w.settle()
	if _, seen := w.look(); slices.ContainsFunc(seen, func(s Sighting) bool { return s.Bytes > LargeBytes }) || w.m.DataGroups() > 5 {
		t.Errorf("the groups are %+v", seen)
	}
}

func TestNothingIsDividedWithoutRoomForTheCopy(t *testing.T) {
	w := newWorld(t, 5, 1)
	w.spread(10, 2*LargeBytes/Slots)
	w.limits = func(NodeID) int64 { return 23 * LargeBytes / 10 }
	if copies := w.settle(); copies > 0 {
		t.Errorf("%d copies were made", copies)
	}
}

func TestNoCellFillsUpWhileAnotherHasRoom(t *testing.T) {
	const limit = 100 << 20
	for name, c := range map[string]struct {
		slots  int // The data goes to so many, from the first.
		limits func(NodeID) int64
	}{
		"all data is for one group": {400, func(NodeID) int64 { return limit }},
		"one cell is smaller":       {Slots, func(id NodeID) int64 { return []int64{limit / 5, limit, 9 * limit / 5}[(id-1)/5] }},
	} {
		w := newWorld(t, 15, GroupsFor(15))
		w.limits = c.limits
		for percent := 1; percent <= 80; percent++ {
			for slot := range c.slots {
				w.bytes[slot] = 3 * limit * int64(percent) / 100 / int64(c.slots)
			}
			if w.fullest() >= 1 {
				t.Fatalf("%s: a node is full while the cluster is at %d%%", name, percent)
			}
			w.settle()
		}
	}
}

// The writes came faster than the cluster could act. Half of the first group fits in neither cell.
func TestAGroupThatHasOutgrownItsCellIsDividedInSmallPieces(t *testing.T) {
	const limit = 100 << 20
	w := newWorld(t, 10, 2)
	w.limits = func(NodeID) int64 { return limit }
	for slot := range Slots {
		w.bytes[slot] = []int64{95, 55}[2*slot/Slots] * limit / 100 / (Slots / 2)
	}
	if w.settle(); w.fullest() > 0.85 {
		t.Errorf("with %d groups, a node is %.2f full", w.m.DataGroups(), w.fullest())
	}
}

func TestCellsShareLoadAndThenIgnoreNoise(t *testing.T) {
	for seed := range uint64(10) {
		w, r := newWorld(t, 25, GroupsFor(25)), rand.New(rand.NewPCG(seed, 1))
		for _, slots := range w.m.Slots.ranges {
			load := (10 + r.IntN(200)) * w.m.Node(w.m.Groups[slots.Group].Leader).Cell
			for slot := slots.First; slot <= slots.Last; slot++ {
				w.load[slot] = load
			}
		}
		before := w.busiest()
		copies := w.settle()
		t.Logf("seed %d: after %d copies, the busiest node has gone from %.2f to %.2f times the mean, with %d groups", seed, copies, before, w.busiest(), w.m.DataGroups())
		if w.busiest() > 1.25 {
			t.Fail()
		}
		w.noise, w.copies = r, 0
		for range 100 {
			w.round()
		}
		if w.copies > 3 {
			t.Errorf("seed %d: noise caused %d copies", seed, w.copies)
		}
	}
}

// B226. The newcomer ends as full as the dead node was, which is over the usual margin.
func TestAnEmptyNodeTakesOverFromAFullOneOfItsSize(t *testing.T) {
	w := newWorld(t, 6, 6)
	w.limits = func(NodeID) int64 { return 20e6 }
	w.spread(0, 6*3_733_000/Slots)
	w.m = w.m.Next()
	w.m.DeclareDead(6)
	if copies := w.settle(); copies > 0 {
		t.Fatalf("%d groups moved to nodes that were full", copies)
	}
	w.join(1)
	if copies := w.settle(); copies != 5 || len(w.m.GroupsOn(6)) > 0 {
		t.Errorf("after %d moves, the dead node has the groups %v", copies, w.m.GroupsOn(6))
	}
}

// B205.
func TestHandoffsRunTogetherOnlyIfTheyFitTogether(t *testing.T) {
	for limit, want := range map[int64]int{50: 1, 70: 2, 1000: handoffsPerNodeMax} {
		w := newWorld(t, 3, 4)
		w.spread(0, 10)
		w.limits = func(NodeID) int64 { return limit * Slots / 4 }
		v, _ := w.look()
		m := w.m.Next()
		if err := m.Split(8, v); err != nil {
			t.Fatal(err)
		}
		m.StartHandoffs(v, func(GroupID) bool { return true })
		if started := slices.DeleteFunc(m.Handoffs, func(h Handoff) bool { return !h.Started() }); len(started) != want {
			t.Errorf("with 40 of %d in use, %v were started", limit, started)
		}
	}
}
