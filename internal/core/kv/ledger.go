package kv

import (
	"bytes"
	"maps"
	"slices"
	"time"
)

// The ledger has a group's unfinished business with other groups: the loans that it has made, and the outcomes and messages that it
// has yet to deliver. It belongs to no slot, so it never moves. What an item means is up to package command.
type ledgerItems struct {
	items     map[string][]byte
	bytes     int64
	crossedAt time.Duration
}

func (l *ledgerItems) set(name string, value []byte) {
	if old, found := l.items[name]; found {
		l.bytes -= int64(len(name) + len(old))
		delete(l.items, name)
	}
	if len(value) == 0 {
		return
	}
	if l.items == nil {
		l.items = map[string][]byte{}
	}
	l.items[name], l.bytes = bytes.Clone(value), l.bytes+int64(len(name)+len(value))
}

func (l ledgerItems) clone() ledgerItems {
	l.items = maps.Clone(l.items)
	return l
}

func (l *ledgerItems) names() []string { return slices.Sorted(maps.Keys(l.items)) }

func (s *State) enter(e *Effect) {
	s.ledger.set(string(e.Key), e.Value)
	if e.N != 0 {
		s.ledger.crossedAt = s.now
	}
}

// A LedgerItem is one item of the ledger. Its bytes never change.
type LedgerItem struct{ Name, Value []byte }

// Ledger returns the committed items, in order of name.
func (s *State) Ledger() (all []LedgerItem) {
	for _, name := range s.ledger.names() {
		all = append(all, LedgerItem{[]byte(name), s.ledger.items[name]})
	}
	return all
}

// LedgerLen counts them.
func (s *State) LedgerLen() int { return len(s.ledger.items) }

// LedgerValue returns that of a committed item.
func (s *State) LedgerValue(name []byte) []byte { return s.ledger.items[string(name)] }

// InLedger reports whether an item is committed.
func (tx Tx) InLedger(name []byte) bool { return tx.state.ledger.items[string(name)] != nil }

// CrossedAt returns the stamp of the latest committed Cross, or 0. Backups go by it.
func (tx Tx) CrossedAt() time.Duration { return tx.state.ledger.crossedAt }

// CrossedAt is like that of a Tx.
func (f *Frozen) CrossedAt() time.Duration { return f.ledger.crossedAt }

// Cross notes that the group takes part in a write across slots, and enters the item in the ledger unless it is empty.
// The overlay does not show the ledger.
func (d *Draft) Cross(item LedgerItem) {
	d.log(Effect{Kind: Enter, Key: item.Name, Value: item.Value, N: 1})
}

// Enter adds an item that is no part of a write across slots.
func (d *Draft) Enter(item LedgerItem) { d.log(Effect{Kind: Enter, Key: item.Name, Value: item.Value}) }

// Strike takes an item out of the ledger.
func (d *Draft) Strike(name []byte) { d.log(Effect{Kind: Enter, Key: name}) }

func (w *snapshotWriter) ledger(l *ledgerItems) {
	w.numbers(uint64(l.crossedAt), uint64(len(l.items)))
	for _, name := range l.names() {
		w.bytes([]byte(name))
		w.bytes(l.items[name])
	}
}

func (r *snapshotReader) ledger(l *ledgerItems) {
	l.crossedAt = time.Duration(r.number())
	for n := r.number(); n > 0 && r.err == nil; n-- {
		name := string(r.bytes())
		l.set(name, r.bytes())
	}
}
