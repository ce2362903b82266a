package resp

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/wire"
)

// An Outbox has the messages that a Batch has published on the channels of other slots. Its sender is to pass them on.
// It comes just before the reply, as a string whose first byte on the wire is OutboxKind.
type Outbox []byte

const OutboxKind = '&'

// With returns the outbox with one more command, which is in the encoding of Batch.Commands.
func (o Outbox) With(slot uint16, command []byte) Outbox {
	return wire.AppendBytes(binary.AppendUvarint(o, uint64(slot)), command)
}

// Append appends the outbox as it is sent.
func (o Outbox) Append(b []byte) []byte { return appendBlob(b, OutboxKind, o) }

// Batches returns one for each slot, with its commands in order.
func (o Outbox) Batches() []*Batch {
	bySlot := map[uint16]*Batch{}
	for d := wire.NewDecoder(o); d.More(); {
		slot := uint16(d.Uint() % placement.Slots)
		if bySlot[slot] == nil {
			bySlot[slot] = &Batch{Slot: slot, Mode: AsTransaction, Writes: true}
		}
		bySlot[slot].Commands = append(bySlot[slot].Commands, d.Bytes()...)
	}
	return slices.Collect(maps.Values(bySlot))
}

// LossReport returns a batch that tells a slot's subscribers that they may have missed a message. It is command.Relay with no id and no messages.
func LossReport(slot uint16) *Batch {
	return &Batch{Slot: slot, Writes: true, Commands: wire.AppendBytes(wire.AppendBytes([]byte{2}, []byte("relay")), []byte{})}
}
