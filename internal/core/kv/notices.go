package kv

import (
	"bytes"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
)

// A Notice is something in the log that subscribers need to know. It is no part of the state, so no snapshot has it.
type Notice struct {
	Kind             NoticeKind
	Slot             uint16
	Channel, Payload []byte
	Giver            placement.GroupID // Only an arrival has one.

	// These say where it stands among the slot's notices, and are the same on every replica.
	Handoff uint64 // This is the version of the slot's Tenure.
	Stamp   time.Duration
	Number  uint64 // It counts the group's notices of that stamp.
}

// A NoticeKind says what has happened. The first three are stored in the log: never renumber them.
type NoticeKind uint8

const (
	Published      NoticeKind = iota // A message was published.
	ShardPublished                   // So was one for a shard channel.
	Missed                           // A message for a channel of the slot has been lost on its way here. The Payload is its access.Scope.
	Arrived                          // The group has taken the slot.
	Departed                         // The group has given it away.
)

// Announce logs a message, or the loss of one.
func (tx Tx) Announce(kind NoticeKind, channel, payload []byte) {
	tx.draft.log(Effect{Kind: Announce, Key: channel, Value: payload, N: uint64(kind)<<16 | uint64(tx.slot)})
}

// RecordBytes is the overlay's.
func (d *Draft) RecordBytes() int64 { return d.over.RecordBytes() }

// notices are those that have been applied and not yet taken.
type notices struct {
	list   []Notice
	stamp  time.Duration
	number uint64
}

func (s *State) announce(e *Effect) {
	s.notice(Notice{Kind: NoticeKind(e.N >> 16), Slot: uint16(e.N), Channel: bytes.Clone(e.Key), Payload: bytes.Clone(e.Value)})
}

// noticeTenure is for a slot whose Ownership has just been set.
func (s *State) noticeTenure(slot uint16) {
	switch t := s.Tx(slot).Tenure(); t.Stage {
	case Taken:
		s.notice(Notice{Kind: Arrived, Slot: slot, Giver: t.Partner})
	case Given:
		s.notice(Notice{Kind: Departed, Slot: slot})
	}
}

func (s *State) notice(n Notice) {
	if n.Slot >= placement.Slots { // A database has no channels.
		return
	}
	all := &s.notices
	if all.stamp != s.now {
		all.stamp, all.number = s.now, 0
	}
	all.number++
	n.Handoff, n.Stamp, n.Number = s.Tx(n.Slot).Tenure().Version, s.now, all.number
	all.list = append(all.list, n)
}

// TakeNotices returns those that have been applied since the last call, in order.
func (s *State) TakeNotices() (taken []Notice) {
	taken, s.notices.list = s.notices.list, nil
	return taken
}

// Arrivals returns a notice for each slot that a handoff has brought to the group, and that is still there.
func (s *State) Arrivals() (all []Notice) {
	for tx := range s.Used() {
		if t := tx.Tenure().Resumed(); t.Stage == Taken && tx.slot < placement.Slots {
			all = append(all, Notice{Kind: Arrived, Slot: tx.slot, Handoff: t.Version})
		}
	}
	return all
}
