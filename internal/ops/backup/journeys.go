package backup

import (
	"bytes"
	"slices"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// A write across groups may have been under way in a salvaged or partial backup. This file joins its loans to its outcome,
// whichever backups and logs have them (F13 of spec/recover.md).

// Ledgers has some items of each group's log.
type Ledgers map[placement.GroupID][]kv.LedgerItem

// shareOutcomes is for a home in one backup of a cluster, and a lender in another.
func (r *Refill) shareOutcomes() {
	outcomes := map[string][]*command.Outcome{}
	for _, b := range r.backups {
		outcomes[b.Cluster] = append(outcomes[b.Cluster], b.outcomes...)
	}
	for _, b := range r.backups {
		b.outcomes = slices.Clip(outcomes[b.Cluster])
	}
}

func (r *Refill) of(cluster string) []*Image {
	return slices.DeleteFunc(slices.Clone(r.backups), func(b *Image) bool { return b.Cluster != cluster })
}

func (r *Refill) outcomesOf(cluster string) []*command.Outcome {
	if own := r.of(cluster); len(own) > 0 {
		return own[0].outcomes
	}
	return nil
}

// Counterparts names the outcomes of the backups' loans, and the loans of their outcomes, by the group whose ledger would have them.
func (r *Refill) Counterparts(cluster string) map[placement.GroupID][][]byte {
	names := map[placement.GroupID][][]byte{}
	for _, b := range r.of(cluster) {
		for _, loan := range b.loans {
			names[loan.Home] = append(names[loan.Home], loan.OutcomeName())
		}
	}
	for _, o := range r.outcomesOf(cluster) {
		for _, l := range o.Returns {
			names[l.To] = append(names[l.To], l.Attempt.LoanName())
		}
	}
	return names
}

// Learn lets the outcomes in the logs settle the backups' loans.
func (r *Refill) Learn(cluster string, logs Ledgers) {
	for _, b := range r.of(cluster) {
		for _, ledger := range logs {
			b.outcomes = append(b.outcomes, command.OutcomesAmong(ledger)...)
		}
	}
}

// awaitedBytesMax keeps the order that founds a group within the size of one command.
const awaitedBytesMax = 5 << 20

// Awaited returns what the backups have of a home's outcomes for the loans that are still open in the logs.
func (r *Refill) Awaited(cluster string, home placement.GroupID, logs Ledgers) (items []kv.LedgerItem) {
	isOver := func(l *command.Letter) bool {
		name := l.Attempt.LoanName()
		return !slices.ContainsFunc(logs[l.To], func(item kv.LedgerItem) bool { return bytes.Equal(item.Name, name) })
	}
	room := awaitedBytesMax
	for _, o := range r.outcomesOf(cluster) {
		if o.Attempt.Home != home {
			continue
		}
		item := (&command.Outcome{Attempt: o.Attempt, Returns: slices.DeleteFunc(slices.Clone(o.Returns), isOver)}).Item()
		if size := len(item.Name) + len(item.Value); item.Value != nil && size <= room {
			items, room = append(items, item), room-size
		}
	}
	return items
}
