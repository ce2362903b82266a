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
	layout "github.com/harrowgate/tappet/internal/core/archive"
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/marks"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// A cutAudit reads every cut as soon as a manifest lists it, from the objects in the place. See spec/marks.md.
type cutAudit struct {
	contents layout.Contents
	copies   map[placement.GroupID]*groupCopy
	latest   layout.Cut // It has been read.

	forgetful bool // The client that steps carries no mark, as one that talks to each leader itself.
	steps     []step
	sentAt    time.Time // The step that has yet to be acknowledged was first sent then.

	// These are what the audit has found in the log of group 0.
	metaIndex uint64
	issued    placement.Mark
}

// A groupCopy is a base, and the entries up to an index. It is before every cut that has yet to be read.
type groupCopy struct {
	base  layout.Base
	index uint64
	state *kv.State
}

// A step is one write of a client that carries its mark. It writes the step's number to one roaming slot after another.
type step struct {
	tag             int
	before          placement.Mark // It was acknowledged before any later mark was issued.
	sentAt, ackedAt time.Time
}

func stepKey(tag int) string { return key(tag, "step") }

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
		if batch.Mark = seen; a.sentAt.IsZero() {
			a.sentAt = a.date()
		}
		a.probe(batch, func(req *group.Request) {
			if len(a.steps) == n {
				a.catchUp()
				if a.steps, a.sentAt = append(a.steps, step{tag, a.issued, a.sentAt, a.date()}), (time.Time{}); !a.forgetful {
					seen = req.Mark
				}
			}
		})
	})
}

// catchUp takes in the cuts that group 0 has committed.
func (a *archive) catchUp() {
	for ledger := &a.ledgers[placement.Meta]; a.metaIndex < ledger.top; {
		a.metaIndex++
		e := ledger.entries[consensus.Position{Term: ledger.committed[a.metaIndex], Index: a.metaIndex}]
		if e.kind != pb.EntryNormal {
			continue
		}
		for effect := range kv.Effects(e.data) {
			if effect.Kind == kv.Put && string(effect.Key) == marks.Key {
				a.noteIssued(effect.Value)
			}
		}
	}
}

func (a *archive) noteIssued(record []byte) {
	cut, err := marks.Decode(record)
	if err != nil || a.issued != 0 && cut.Mark != a.issued+1 {
		a.violated("a cut is torn: %+v follows mark %d; %v", cut, a.issued, err)
	}
	a.issued = cut.Mark
}

func (a *archive) auditManifest(name string) {
	m, err := a.catalog().Label.Verify(name, a.objects[name])
	a.mustRead(err)
	a.contents.Add(m)
	for _, cut := range m.Cuts {
		if a.latest.Mark != 0 {
			a.auditOrder(cut)
		}
		a.read(cut, func(g placement.GroupID) *kv.State { return a.stateAt(&a.contents, a.copyOf(g), g, cut) })
		a.latest = cut
	}
}

// auditOrder counts the cuts that were passed over, apart from those that list a group which has been retired.
func (a *archive) auditOrder(cut layout.Cut) {
	if cut.Mark <= a.latest.Mark {
		a.violated("a cut is torn: cut %d is listed after cut %d", cut.Mark, a.latest.Mark)
	}
	retired := slices.ContainsFunc(a.latest.Groups, func(g placement.GroupID) bool { return !slices.Contains(cut.Groups, g) })
	if !retired {
		a.marks["cut passed over"] += int(cut.Mark - a.latest.Mark - 1)
	}
}

func (a *archive) copyOf(g placement.GroupID) *groupCopy {
	if a.copies == nil {
		a.copies = map[placement.GroupID]*groupCopy{}
	}
	if a.copies[g] == nil {
		a.copies[g] = new(groupCopy)
	}
	return a.copies[g]
}

func (a *archive) fetch(o layout.Object) []byte {
	data, err := a.objects.Read(o.Name)
	a.mustRead(err)
	return data
}

func (a *archive) load(file []byte) *kv.State {
	state, err := kv.Load(bytes.NewReader(file))
	a.mustRead(err)
	return state
}

// stateAt moves the copy on as far as it can, and returns another that is at the cut.
func (a *archive) stateAt(contents *layout.Contents, c *groupCopy, g placement.GroupID, cut layout.Cut) *kv.State {
	path, err := contents.PathTo(g, cut.Mark)
	if a.mustRead(err); c.state == nil || c.base != path.Base {
		c.close()
		if c.base, c.index = path.Base, path.Base.Index; path.Base.Name == "" {
			c.state = kv.New()
		} else {
			c.state = a.load(a.fetch(path.Base.Object))
		}
	}
	var entries [][]byte
	for _, step := range path.Steps {
		if step.Of().Last > c.index {
			runs, err := step.Piece.Split(a.fetch(step.Piece.Object))
			a.mustRead(err)
			entries = slices.AppendSeq(entries, runs[step.Run].After(max(step.After, c.index), step.Of()))
		}
	}
	for ; len(entries) > 0; entries = entries[1:] {
		if _, reached := kv.BeforeMark(entries[0], cut.Mark); reached {
			break
		}
		c.state.Apply(entries[0])
		c.index++
	}
	var file bytes.Buffer
	_, _ = c.state.WriteTo(&file) // A buffer takes everything.
	state := a.load(file.Bytes())
	a.mustRead(cut.Marks().Replay(state, slices.Values(entries)))
	return state
}

func (c *groupCopy) close() {
	if c.state != nil {
		c.state.Close()
	}
}

// auditKept restores each second that the archive says it has, as an operator would: from only the manifests that the cut's own names.
func (a *archive) auditKept() (spans []layout.Span) {
	catalog := a.catalog()
	newest, err := catalog.Newest(layout.History(a.plan.Archive.History))
	a.mustRead(err)
	spans, err = catalog.Spans(newest)
	a.mustRead(err)
	for _, span := range spans {
		for t := span.From; !t.After(span.To); t = t.Add(sec) {
			cut, last, err := catalog.Find(newest, t)
			a.mustRead(err)
			var contents layout.Contents
			for n := last.From; n <= last.Number; n++ {
				m, err := catalog.Manifest(last.History, n)
				a.mustRead(err)
				contents.Add(m)
			}
			a.read(cut, func(g placement.GroupID) *kv.State {
				var c groupCopy
				defer c.close()
				return a.stateAt(&contents, &c, g, cut)
			})
		}
	}
	return spans
}

func (a *archive) mustRead(err error) {
	if err != nil {
		a.violated("a cut is torn: %v", err)
	}
}

func (a *archive) read(cut layout.Cut, stateOf func(placement.GroupID) *kv.State) {
	reader, states := marks.Reader{Cut: cut.Marks()}, map[placement.GroupID]*kv.State{}
	for _, g := range cut.Groups {
		states[g] = stateOf(g)
		defer states[g].Close()
		a.mustRead(reader.Note(g, states[g]))
	}
	a.mustRead(reader.Check())
	a.auditOwners(cut, states)
	slots := map[uint16]kv.Tx{}
	for _, g := range cut.Groups {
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
	if a.marks["cut read"]++; !cut.Loose {
		a.marks["ordered cut read"]++
	}
}

// auditOwners requires that no roaming slot is served by two groups. Group 1 was founded with them.
func (a *archive) auditOwners(cut layout.Cut, states map[placement.GroupID]*kv.State) {
	for slot := range roamingSlots.All() {
		var owners []placement.GroupID
		for _, g := range cut.Groups {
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
func (a *archive) auditAtomic(cut layout.Cut, get func(string) history.Value) {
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
func (a *archive) auditSteps(cut layout.Cut, get func(string) history.Value) {
	latest := map[int]int{}
	for _, tag := range roamingTags {
		latest[tag] = -1
		if v := get(stepKey(tag)); v.Present {
			latest[tag], _ = strconv.Atoi(v.Text) // Only numbers are written.
		}
	}
	last := slices.Max(slices.Collect(maps.Values(latest)))
	sure := cut.Time
	if a.timed && !cut.Loose && a.drift > 0.0005 { // The mark may have fallen due early, since the clocks break what C7 assumes.
		sure = sure.Add(-marks.Lead)
	}
	for n, s := range a.steps {
		what := fmt.Sprintf("cut %d lacks step %d", cut.Mark, n)
		switch {
		case latest[s.tag] >= n && s.sentAt.After(cut.Until):
			a.violated("a cut is misdated: cut %d has step %d, which was sent after its time", cut.Mark, n)
		case latest[s.tag] >= n:
		case n < last && !(a.forgetful && cut.Loose):
			a.violated("a cut is torn: %s, and has the same client's step %d", what, last)
		case s.before < cut.Mark:
			a.violated("a cut is torn: %s, which was acknowledged before it was issued", what)
		case s.ackedAt.Before(sure):
			a.violated("a cut is misdated: %s, which was acknowledged before its time", what)
		}
	}
}

// auditCuts is for a healed cluster. Every cut that was issued must be listed or passed over, as soon as some more marks have gone round.
func (a *archive) auditCuts() {
	a.catchUp()
	wanted := a.issued + 1
	if !a.within(20*sec, controller.CutEvery, func() bool {
		a.round()
		return a.latest.Mark >= wanted
	}) {
		a.violated("cut %d was never sealed", a.latest.Mark+1)
	}
}
