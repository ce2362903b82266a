package sim

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/harrowgate/tappet/history"
	"github.com/harrowgate/tappet/internal/cluster/controller"
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/marks"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// Some runs issue marks, and read every cut that is sealed. The cutter and the reader are the shipped ones. An archive stands in for
// the one that has yet to be built: it has each committed entry at once, as the audit has seen it. See spec/marks.md.
type archive struct {
	*simulation
	delayMax  time.Duration       // A cutter's mark may take so long to reach its group.
	unreached []placement.GroupID // None reaches these.

	logs   []*archivedLog // by group
	cuts   []marks.Cut    // They have been issued, and have yet to be read.
	latest placement.Mark // It has been read.

	steps  []step
	issued placement.Mark // The latest that the archive has found in the log of group 0.
}

type archivedLog struct {
	index   uint64
	mark    placement.Mark
	base    *kv.State // It is before every cut that has yet to be read.
	entries [][]byte  // They follow the base.
}

// A step is one write of a client that carries its mark. It writes the step's number to one roaming slot after another.
type step struct {
	tag    int
	before placement.Mark // It was acknowledged before any later mark was issued.
}

func stepKey(tag int) string { return key(tag, "step") }

// startCutting needs the slots to be roaming, and more than one node.
func (s *simulation) startCutting(every, delayMax time.Duration) *archive {
	a := &archive{simulation: s, delayMax: delayMax}
	s.every(every, func() {
		if !s.plan.Settings.Marks {
			s.edit(func(next *placement.Map) { next.Settings.Marks = true })
		}
		a.readSealed()
		for _, m := range s.machines {
			if p := m.process; p != nil && p.paused == nil && p.controller != nil && (!s.lulled || s.settling) { // Handoffs and merges need cuts.
				p.controller.Archived(a.latest)
				a.issue(p, p.controller.Cut())
			}
		}
	})
	return a
}

func (a *archive) issue(p *process, i *controller.Issue) {
	if i == nil {
		return
	}
	if req := i.Next(); req != nil {
		req.Caller = answered(func() { p.input(func() { a.issue(p, i) }) })
		p.input(func() {
			if req.Writes() {
				a.expectWrite(req, &call{Op: mapWrite(&req.Batch), attempts: 1})
			}
			p.engine.Submit(req)
		})
		return
	}
	for _, req := range i.Marks() {
		a.after(a.upTo(oneOf(a.dice, a.hop, a.delayMax)), func() { a.carryMark(p, *req) })
	}
}

func (a *archive) carryMark(from *process, sent group.Request) {
	if leader, _ := a.leader(int(sent.Group)); leader != nil && !slices.Contains(a.unreached, sent.Group) {
		a.carry(from.machine, leader, func(p *process) {
			req := sent // The network may repeat it.
			req.Caller = answered(func() { a.carry(leader, from.machine, func(q *process) { q.controller.Marked(&req) }) })
			p.input(func() { p.engine.Submit(&req) })
		})
	}
}

// keepStepping repeats a step until it is acknowledged. Each has the key's old value as its condition, so a late copy cannot undo a later step.
func (a *archive) keepStepping() {
	var seen placement.Mark
	a.every(20*ms+a.sync, func() {
		if a.lulled {
			return
		}
		n := len(a.steps)
		tag := roamingTags[n%len(roamingTags)]
		batch := command.New("set", stepKey(tag), strconv.Itoa(n), "nx")
		if n >= len(roamingTags) {
			batch = command.New("set", stepKey(tag), strconv.Itoa(n), "ifeq", strconv.Itoa(n-len(roamingTags)))
		}
		batch.Mark = seen
		a.probe(batch, func(req *group.Request) {
			if len(a.steps) == n {
				a.catchUp(int(placement.Meta))
				a.steps, seen = append(a.steps, step{tag, a.issued}), req.Mark
			}
		})
	})
}

// catchUp takes in the entries that a group has committed.
func (a *archive) catchUp(g int) {
	for len(a.logs) <= g {
		a.logs = append(a.logs, &archivedLog{base: kv.New()})
	}
	for l, ledger := a.logs[g], &a.ledgers[g]; l.index < ledger.top; {
		l.index++
		e := ledger.entries[consensus.Position{Term: ledger.committed[l.index], Index: l.index}]
		if e.kind != pb.EntryNormal {
			continue
		}
		l.entries = append(l.entries, e.data)
		for effect := range kv.Effects(e.data) {
			if effect.Kind == kv.Mark {
				l.mark = placement.Mark(effect.N)
			} else if g == int(placement.Meta) && effect.Kind == kv.Put && string(effect.Key) == marks.Key {
				a.noteIssued(effect.Value)
			}
		}
	}
}

func (a *archive) noteIssued(record []byte) {
	cut, err := marks.Decode(record)
	if err != nil || cut.Mark != a.issued+1 {
		a.violated("a cut is torn: %+v follows mark %d; %v", cut, a.issued, err)
	}
	a.cuts, a.issued = append(a.cuts, cut), cut.Mark
}

// readSealed passes over a cut that lists a group which was retired before it had the mark.
func (a *archive) readSealed() {
	for g := range a.groups {
		a.catchUp(g)
	}
	for ; len(a.cuts) > 0; a.cuts = a.cuts[1:] {
		cut := a.cuts[0]
		if cut.Sealed(func(g placement.GroupID) placement.Mark { return a.logs[g].mark }) {
			a.read(cut)
			continue
		}
		if !cut.Sealed(func(g placement.GroupID) placement.Mark {
			if a.ledgers[g].retired {
				return cut.Mark
			}
			return a.logs[g].mark
		}) {
			return
		}
	}
}

// stateAt moves the base on as far as it can, and returns a copy that is at the cut.
func (a *archive) stateAt(g placement.GroupID, cut marks.Cut) *kv.State {
	l := a.logs[g]
	for ; len(l.entries) > 0; l.entries = l.entries[1:] {
		if _, reached := kv.BeforeMark(l.entries[0], cut.Mark); reached {
			break
		}
		l.base.Apply(l.entries[0])
	}
	var file bytes.Buffer
	_, _ = l.base.WriteTo(&file) // A buffer takes everything.
	state, err := kv.Load(&file)
	a.mustRead(err)
	a.mustRead(cut.Replay(state, slices.Values(l.entries)))
	return state
}

func (a *archive) mustRead(err error) {
	if err != nil {
		a.violated("a cut is torn: %v", err)
	}
}

func (a *archive) read(cut marks.Cut) {
	reader, states := marks.Reader{Cut: cut}, map[placement.GroupID]*kv.State{}
	for _, g := range cut.Groups[1:] {
		states[g] = a.stateAt(g, cut)
		defer states[g].Close()
		a.mustRead(reader.Note(g, states[g]))
	}
	a.mustRead(reader.Check())
	a.auditOwners(cut, states)
	slots := map[uint16]kv.Tx{}
	for _, g := range cut.Groups[1:] {
		a.marks["loan settled in a cut"] += len(command.LoansIn(states[g]))
		for _, tx := range reader.Slots(g, states[g]) {
			slots[tx.Slot()] = tx
		}
	}
	get := func(key string) history.Value {
		tx, used := slots[placement.Slot([]byte(key))]
		if !used {
			return history.Value{}
		}
		v, _, present := tx.Get([]byte(key))
		return history.Value{Text: string(v.Bytes()), Present: present}
	}
	a.auditAtomic(cut, get)
	a.auditSteps(cut, get)
	a.latest = cut.Mark
	a.marks["cut read"]++
}

// auditOwners requires that no roaming slot is served by two groups. Group 1 was founded with them.
func (a *archive) auditOwners(cut marks.Cut, states map[placement.GroupID]*kv.State) {
	for slot := range roamingSlots.All() {
		var owners []placement.GroupID
		for _, g := range cut.Groups[1:] {
			if t := states[g].Tx(slot).Tenure().Resumed(); t.Stage == kv.Taken || t.Stage == kv.Unmoved && g == 1 {
				owners = append(owners, g)
			}
		}
		if len(owners) > 1 {
			a.violated("a cut is torn: in cut %d, slot %d has the owners %v", cut.Mark, slot, owners)
		} else if len(owners) == 0 {
			a.marks["slot cut in a handoff"]++
		}
	}
}

// auditAtomic goes by the journeys and transfers, and by the counts of watchFeedOrder, which one write raises together.
func (a *archive) auditAtomic(cut marks.Cut, get func(string) history.Value) {
	for _, tag := range roamingTags {
		if count, first := get(orderKey(tag, "count")), get(orderKey(roamingTags[0], "count")); count != first {
			a.violated("a cut is torn: cut %d has the counts %v and %v", cut.Mark, first, count)
		}
	}
	if a.traveller == nil {
		return
	}
	keys := a.traveller.Keys()
	saw := make([]history.Value, len(keys))
	for i, key := range keys {
		saw[i] = get(key)
	}
	if err := a.traveller.Audit(keys, saw); err != nil {
		a.violated("a cut is torn: in cut %d, %v", cut.Mark, err)
	}
}

// auditSteps requires the steps up to some number and no others, among them all that were acknowledged before the cut was issued.
func (a *archive) auditSteps(cut marks.Cut, get func(string) history.Value) {
	latest := map[int]int{}
	for _, tag := range roamingTags {
		latest[tag] = -1
		if v := get(stepKey(tag)); v.Present {
			latest[tag], _ = strconv.Atoi(v.Text) // Only numbers are written.
		}
	}
	last := slices.Max(slices.Collect(maps.Values(latest)))
	for n, s := range a.steps {
		what := fmt.Sprintf("cut %d lacks step %d", cut.Mark, n)
		switch {
		case latest[s.tag] >= n:
		case n < last:
			a.violated("a cut is torn: %s, and has the same client's step %d", what, last)
		case s.before < cut.Mark:
			a.violated("a cut is torn: %s, which was acknowledged before it was issued", what)
		}
	}
}

// auditCuts is for a healed cluster. Every cut that was issued must be sealed, as soon as one more mark has gone round.
func (a *archive) auditCuts() {
	wanted := a.issued + 1
	if !a.within(20*sec, controller.CutEvery, func() bool {
		if leader, _ := a.leader(int(placement.Meta)); leader != nil {
			a.issue(leader.process, leader.process.controller.Cut())
		}
		return a.latest >= wanted
	}) {
		a.violated("cut %d was never sealed", a.latest+1)
	}
}
