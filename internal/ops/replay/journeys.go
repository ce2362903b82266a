package replay

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/harrowgate/tappet/internal/core/archive"
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/ops/backup"
)

// journeys follows the writes across groups from the last cut to the ends of the logs. A home logs an outcome together with its own part, and
// each lender logs its part when it ends its loan. The two are paired off as they are met, so what is left is in one log and not in the other.
type journeys struct {
	parts map[partName]*part
	loans map[placement.GroupID]*openLoans
}

// A partName names one lender's part of a write.
type partName struct {
	attempt command.Attempt // It has no round.
	lender  placement.GroupID
}

type part struct {
	outcome *command.Outcome // It is nil unless the home's log has the write.
	ended   bool             // The lender's log has ended the loan.
	writes  []kv.Effect
}

// openLoans are one group's.
type openLoans struct {
	keys    map[command.Attempt][][]byte
	holders map[string]command.Attempt // Only its loan's Return changes a key that is lent.
}

func newJourneys() *journeys {
	return &journeys{map[partName]*part{}, map[placement.GroupID]*openLoans{}}
}

func (j *journeys) loansOf(g placement.GroupID) *openLoans {
	if j.loans[g] == nil {
		j.loans[g] = newOpenLoans()
	}
	return j.loans[g]
}

func newOpenLoans() *openLoans {
	return &openLoans{map[command.Attempt][][]byte{}, map[string]command.Attempt{}}
}

// set begins a loan, or ends it if there are no keys.
func (l *openLoans) set(attempt command.Attempt, keys [][]byte) {
	for _, key := range l.keys[attempt] {
		if l.holders[string(key)] == attempt {
			delete(l.holders, string(key))
		}
	}
	if delete(l.keys, attempt); len(keys) > 0 {
		l.keys[attempt] = keys
	}
	for _, key := range keys {
		l.holders[string(key)] = attempt
	}
}

func (l *openLoans) has(whole command.Attempt) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(l.keys)), func(a command.Attempt) bool { return a.Whole() == whole })
}

// begin takes the ledgers of the cut. An outcome whose loan is not in the cut has reached its lender before.
func (j *journeys) begin(ledgers backup.Ledgers) {
	for g, ledger := range ledgers {
		for _, item := range ledger {
			if attempt, keys, is := command.LoanIn(item); is {
				j.loansOf(g).set(attempt, keys)
			}
		}
	}
	for _, ledger := range ledgers {
		for _, o := range command.OutcomesAmong(ledger) {
			o.Returns = slices.DeleteFunc(o.Returns, func(l *command.Letter) bool { return !j.loansOf(l.To).has(l.Attempt.Whole()) })
			j.noteOutcome(o)
		}
	}
}

func (j *journeys) noteOutcome(o *command.Outcome) {
	for _, l := range o.Returns {
		name, writes := partName{o.Attempt.Whole(), l.To}, l.Writes()
		if p := j.parts[name]; p != nil && p.ended {
			delete(j.parts, name)
		} else if len(writes) > 0 {
			j.parts[name] = &part{outcome: o, writes: writes}
		}
	}
}

// noteEnd keeps a loan that has ended with no writes too, since what the home sent may have changed nothing.
func (j *journeys) noteEnd(name partName, writes []kv.Effect) {
	if p := j.parts[name]; p == nil {
		j.parts[name] = &part{ended: true, writes: writes}
	} else if p.outcome != nil {
		delete(j.parts, name)
	} else {
		p.writes = append(p.writes, writes...)
	}
}

// follow reads the logs after the cut. It takes their runs in the order of their marks, so that few parts wait for their pairs.
func (j *journeys) follow(ctx context.Context, log *spill, onward paths, cut placement.Mark) (err error) {
	type markedStep struct {
		archive.Step
		mark placement.Mark
	}
	var steps []markedStep
	past := map[placement.GroupID]bool{}
	for g, path := range onward {
		mark := path.Base.Mark
		past[g] = mark >= cut
		for _, s := range path.Steps {
			if mark = max(mark, s.Of().Mark); mark >= cut {
				steps = append(steps, markedStep{s, mark})
			}
		}
	}
	slices.SortStableFunc(steps, func(a, b markedStep) int { return cmp.Compare(a.mark, b.mark) })
	for _, s := range steps {
		g := s.Of().Group
		for entry := range log.entries(ctx, []archive.Step{s.Step}, &err) {
			if !past[g] {
				before, reached := kv.BeforeMark(entry, cut)
				entry, past[g] = entry[len(before):], reached
			}
			j.read(g, entry)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (j *journeys) read(g placement.GroupID, entry []byte) {
	loans := j.loansOf(g)
	writes, ended := map[command.Attempt][]kv.Effect{}, map[command.Attempt]bool{} // One Return may end the loans of several rounds.
	for e := range kv.Effects(entry) {
		if holder, lent := loans.holders[string(e.Key)]; lent && e.ChangesKeys() && !e.Kind.OnlyTimes() {
			writes[holder.Whole()] = append(writes[holder.Whole()], kv.Effect{Kind: e.Kind, Key: bytes.Clone(e.Key), Name: bytes.Clone(e.Name), Value: bytes.Clone(e.Value)})
		} else if e.Kind == kv.Enter && len(e.Key) > 0 { // One with no name only dates a write across slots.
			item := kv.LedgerItem{Name: e.Key, Value: bytes.Clone(e.Value)}
			if attempt, keys, is := command.LoanIn(item); is {
				loans.set(attempt, keys)
				ended[attempt.Whole()] = ended[attempt.Whole()] || len(keys) == 0
			}
			for _, o := range command.OutcomesAmong([]kv.LedgerItem{item}) {
				j.noteOutcome(o)
			}
		}
	}
	for attempt, has := range ended {
		if has {
			j.noteEnd(partName{attempt, g}, writes[attempt])
		}
	}
}

// unreturned returns the outcomes for the loans that are open where their logs end. Their homes may have forgotten them since.
func (j *journeys) unreturned() (all []*command.Outcome) {
	for name, p := range j.parts {
		if p.outcome != nil && j.loansOf(name.lender).has(name.attempt) {
			all = append(all, p.outcome)
		}
	}
	return all
}

// Torn describes the writes across groups of which a recovery keeps only a part, as far as the archive shows.
// The lost groups are those that it founds again. The value is true for one that takes nothing from a survivor's log.
func (r *Remains) Torn(lost map[placement.GroupID]bool) (lines []string) {
	for name, p := range r.journeys.parts {
		home, lender := name.attempt.Home, name.lender
		lacking, line := lender, "group %d lacks its part of a write that group %d has: %s"
		groups := []any{lender, home}
		if p.outcome == nil {
			lacking, line = home, "group %d lacks its part of a write of which group %d has this: %s"
			groups = []any{home, lender}
		}
		archivedOnly, isLost := lost[lacking]
		mended := p.outcome != nil && archivedOnly && r.journeys.loansOf(lender).has(name.attempt)
		if !isLost || mended || len(p.writes) == 0 {
			continue
		}
		if !archivedOnly {
			line = "unless a survivor's log has it, " + line
		}
		var writes []string
		story := newStory(func(write string) { writes = append(writes, write) })
		for _, e := range p.writes {
			story.tell(quote(e.Key)+" ", e, e.Key)
		}
		story.end()
		lines = append(lines, fmt.Sprintf(line, append(groups, strings.Join(writes, "; "))...))
	}
	slices.Sort(lines)
	return lines
}
