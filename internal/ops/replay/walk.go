package replay

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/archive"
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// A walk lists changes by reading the log's effects. It keeps no values.

// batchManifests is how many a walk takes at a time, which bounds its memory and its spill.
const batchManifests = 64

// Times limit a walk. A zero time is no limit.
type Times struct{ From, Until time.Time }

// A Change is an effect on keys that clients could see.
type Change struct {
	kv.Effect
	dates

	mark      placement.Mark // The first cut with a higher one has the change.
	sinceMark time.Duration
	tenure    uint64          // It orders the changes of a slot that has moved between two marks.
	attempt   command.Attempt // It is zero unless the key was lent.
}

type dates struct {
	// Before is the last time that can be restored without the change. After is the Until of the first cut that has it.
	Before, After time.Time
	// At is about when it was made. Its life counts from then.
	At time.Time
}

// A Walk is told of changes, in the order in which each key had them.
type Walk struct {
	Times
	// Wants chooses among the effects. It must not keep one.
	Wants  func(kv.Effect) bool
	Values bool // Without this, only a Rename has its Value, and no change has its Name.
	Change func(Change)
	// Gap is told of each stretch of time in which changes may have been lost to the archive.
	Gap func(from, to time.Time)
}

// A stretch is the part of one history that a walk covers.
type stretch struct {
	newest      *archive.Manifest
	first, last *Cut
}

func (a *Archive) stretches(ctx context.Context, times Times) (all []stretch, _ error) {
	spans, err := a.Spans(ctx)
	if err != nil {
		return nil, err
	} else if len(spans) == 0 {
		return nil, a.errEmpty()
	}
	for _, s := range spans {
		from, to := s.From, s.To
		if times.From.After(from) {
			from = times.From
		}
		if !times.Until.IsZero() && times.Until.Before(to) {
			to = times.Until
		}
		if from.After(to) {
			continue
		}
		if len(all) == 0 || all[len(all)-1].newest != s.newest {
			first, err := a.find(ctx, s.newest, from)
			if err != nil {
				return nil, err
			}
			all = append(all, stretch{newest: s.newest, first: first})
		}
		if all[len(all)-1].last, err = a.find(ctx, s.newest, to); err != nil {
			return nil, err
		}
	}
	if len(all) == 0 {
		return nil, a.whyNot(cmp.Or(times.From, times.Until), spans)
	}
	return all, nil
}

// Walk goes through the changes between two times, and returns the times that the archive has let it cover.
func (a *Archive) Walk(ctx context.Context, w Walk) (Times, error) {
	stretches, err := a.stretches(ctx, w.Times)
	if err != nil {
		return Times{}, err
	}
	for i, s := range stretches {
		if i > 0 {
			w.Gap(stretches[i-1].last.Until, s.first.Until)
		}
		walker := &walker{Walk: w, archive: a, stretch: s, logs: map[placement.GroupID]*groupLog{}, outcomes: map[command.Attempt]*outcome{}, before: s.first.Until}
		if err := walker.run(ctx); err != nil {
			return Times{}, err
		}
	}
	return Times{stretches[0].first.Until, stretches[len(stretches)-1].last.Until}, nil
}

// A walker goes through one stretch.
type walker struct {
	Walk
	stretch
	archive *Archive
	logs    map[placement.GroupID]*groupLog
	cuts    []archive.Cut           // These are the batch's, after the last of the batch before.
	holes   map[placement.Mark]bool // Some log has a hole just before each of these cuts.
	changes []Change                // These have been read, and wait for a cut that has them.
	// outcomes are those that change wanted keys of lenders.
	outcomes map[command.Attempt]*outcome
	before   time.Time // This is the last that restores none of the cuts still to be reported.
}

// An outcome dates the lenders' parts of a write across groups. A cut has those if it has this, wherever they lie in their own logs (C4).
type outcome struct {
	*command.Outcome
	mark placement.Mark
	dates
}

func (w *walker) run(ctx context.Context) error {
	var window []*archive.Manifest
	w.cuts = []archive.Cut{w.first.Cut}
	needed := w.first.listedIn.From
	next, end := w.first.listedIn.From, w.last.listedIn.Number
	for told := time.Now(); next <= end; {
		last := min(max(next, w.first.listedIn.Number)+batchManifests-1, end)
		batch, err := w.archive.manifests(ctx, w.newest.History, next, last)
		if err != nil {
			return err
		}
		window, next, w.cuts = append(window, batch...), last+1, w.cuts[len(w.cuts)-1:]
		for _, m := range batch {
			for _, cut := range m.Cuts {
				if cut.Mark > w.first.Mark && cut.Mark <= w.last.Mark {
					w.cuts, needed = append(w.cuts, cut), m.From
				}
			}
		}
		if err := w.readBatch(ctx, contentsOf(window)); err != nil {
			return err
		}
		if next > end {
			w.takeUnreturned()
		}
		w.report()
		if reached := w.cuts[len(w.cuts)-1].Until; time.Since(told) > progressEvery {
			told = time.Now()
			w.archive.progress("read the changes up to " + FormatTime(reached))
		}
		window = slices.DeleteFunc(window, func(m *archive.Manifest) bool { return m.Number < needed })
	}
	return nil
}

// A leg is a path through one group's log. Unless it goes on from the leg before, it begins at a base.
type leg struct {
	archive.Path
	group  placement.GroupID
	goesOn bool
}

// plan returns the legs that bring each group up to the last cut that lists it.
func (w *walker) plan(contents *archive.Contents) (legs []leg, _ error) {
	lastCuts := map[placement.GroupID]placement.Mark{}
	for _, cut := range w.cuts {
		for _, g := range cut.Groups {
			lastCuts[g] = cut.Mark
		}
	}
	reached := map[placement.GroupID]archive.Base{}
	add := func(l leg) {
		legs = append(legs, l)
		reached[l.group] = archive.Base{Group: l.group, Index: l.End(), Mark: l.Mark}
	}
	w.holes = map[placement.Mark]bool{}
	for i, cut := range w.cuts {
		// A group that came or went while cuts were lost may have had changes that no path reaches.
		w.holes[cut.Mark] = i > 0 && cut.Mark > w.cuts[i-1].Mark+1 && !slices.Equal(cut.Groups, w.cuts[i-1].Groups)
		for _, g := range cut.Groups {
			if _, planned := reached[g]; !planned && w.logs[g] != nil {
				add(leg{contents.PathFrom(archive.Base{Group: g, Index: w.logs[g].index, Mark: w.logs[g].mark}, lastCuts[g]), g, true})
			}
			end, begun := reached[g]
			if begun && end.Mark >= cut.Mark {
				continue
			}
			path, err := contents.PathTo(g, cut.Mark)
			if err != nil {
				return nil, err
			}
			// Its log has a hole, unless the group is new, and so has had no slot yet.
			w.holes[cut.Mark] = w.holes[cut.Mark] || begun
			add(leg{contents.PathFrom(path.Base, lastCuts[g]), g, false})
		}
	}
	return legs, nil
}

func (w *walker) readBatch(ctx context.Context, contents *archive.Contents) error {
	legs, err := w.plan(contents)
	if err != nil {
		return err
	}
	var steps []archive.Step
	for _, l := range legs {
		steps = append(steps, l.Steps...)
	}
	spill, err := w.archive.fetch(ctx, steps)
	if err != nil {
		return err
	}
	defer spill.Close()
	for i, l := range legs {
		if !l.goesOn {
			if err := w.begin(ctx, l.Base); err != nil {
				return err
			}
			if l.Base.StateBytes > largeBaseBytes {
				w.archive.progress(fmt.Sprintf("read %d of %d bases", i+1, len(legs)))
			}
		}
		log := w.logs[l.group]
		for entry := range spill.entries(ctx, l.Steps, &err) {
			w.take(log.read(entry, w.noteOutcome))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// largeBaseBytes take about a second to load.
const largeBaseBytes = 100 << 20

// begin begins a group's log at a base.
func (w *walker) begin(ctx context.Context, b archive.Base) error {
	state, err := w.archive.readBase(ctx, b)
	if err != nil {
		return w.archive.explain(err)
	}
	defer state.Close()
	w.logs[b.Group] = newGroupLog(b.Index, state, w.Wants)
	for _, o := range command.OutcomesIn(state) {
		w.noteOutcome(o, b.Mark)
	}
	return nil
}

func (w *walker) noteOutcome(o *command.Outcome, mark placement.Mark) {
	if attempt := o.Attempt.Whole(); w.outcomes[attempt] == nil && slices.ContainsFunc(o.Effects(), w.Wants) {
		w.outcomes[attempt] = &outcome{Outcome: o, mark: mark}
	}
}

// take copies what it needs of the changes that the first cut may lack.
func (w *walker) take(changes []Change) {
	for _, c := range changes {
		if c.mark < w.first.Mark {
			continue
		}
		if !w.Values && c.Kind != kv.Rename {
			c.Name, c.Value = nil, nil
		}
		c.Key, c.Name, c.Value = bytes.Clone(c.Key), bytes.Clone(c.Name), bytes.Clone(c.Value)
		w.changes = append(w.changes, c)
	}
}

// takeUnreturned takes the parts that the last cut has from their outcomes, if their lenders' logs have been read no further than their loans.
func (w *walker) takeUnreturned() {
	for _, g := range slices.Sorted(maps.Keys(w.logs)) {
		log := w.logs[g]
		for loan := range log.loans.keys {
			o := w.outcomes[loan.Whole()]
			if o == nil {
				continue
			}
			part := command.Outcome{Returns: slices.DeleteFunc(slices.Clone(o.Returns), func(l *command.Letter) bool { return l.To != g || l.Attempt != loan })}
			for _, e := range part.Effects() {
				if w.Wants(e) {
					w.take([]Change{{Effect: e, mark: o.mark, tenure: log.tenures[e.Slot].Resumed().Version, attempt: loan.Whole()}})
				}
			}
		}
	}
}

// report tells of the changes that the batch's cuts have.
func (w *walker) report() {
	dated := make([]dates, len(w.cuts))
	for i := 1; i < len(w.cuts); i++ {
		// Cuts share their Until while a group has no leader, and that time then restores the last of them.
		if last := w.cuts[i-1]; last.Until.Before(w.cuts[i].Until) && !last.IsStale() {
			w.before = last.Until
		}
		dated[i] = dates{Before: w.before, After: w.cuts[i].Until, At: w.cuts[i-1].Time}
	}
	firstWith := func(mark placement.Mark) int {
		i, _ := slices.BinarySearchFunc(w.cuts, mark+1, func(c archive.Cut, m placement.Mark) int { return cmp.Compare(c.Mark, m) })
		return i
	}
	for _, o := range w.outcomes {
		if i := firstWith(o.mark); i > 0 && i < len(w.cuts) {
			o.dates = dated[i]
		}
	}
	for i, c := range w.changes {
		if o := w.outcomes[c.attempt]; o != nil && o.mark < c.mark {
			w.changes[i].mark, w.changes[i].sinceMark = o.mark, 0
		}
	}
	slices.SortStableFunc(w.changes, func(a, b Change) int { return cmp.Or(cmp.Compare(a.mark, b.mark), cmp.Compare(a.tenure, b.tenure)) })
	for i := 1; i < len(w.cuts); i++ {
		if w.holes[w.cuts[i].Mark] {
			w.Gap(dated[i].Before, dated[i].After)
		}
		for ; len(w.changes) > 0 && w.changes[0].mark < w.cuts[i].Mark; w.changes = w.changes[1:] {
			c := w.changes[0]
			if c.mark < w.first.Mark {
				continue
			}
			c.dates = dated[i]
			if o := w.outcomes[c.attempt]; o != nil && !o.After.IsZero() { // That may have been in an earlier batch.
				c.dates = o.dates
			}
			c.At = c.At.Add(c.sinceMark)
			w.Change(c)
		}
	}
}
