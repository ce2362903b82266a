package resp

import "github.com/harrowgate/tappet/internal/wire"

// A Place is where a message stands among those of its slot. It is the same at every node.
// Before format.Second, messages are not logged, and only the Reign is known.
type Place struct {
	Reign
	Stamp, Number uint64
}

// After reports whether p is later than another.
func (p Place) After(q Place) bool {
	if p.Reign != q.Reign {
		return p.Reign.After(q.Reign)
	}
	return p.Stamp > q.Stamp || p.Stamp == q.Stamp && p.Number > q.Number
}

// Among its messages, a leader tells a forwarder what those cover. Each of these is sent as a message, whose payload has Extents.
const (
	// Gap says that the node cannot send some messages, of which the last is at the place or before it.
	Gap = TopicKinds + iota
	// Progress says that no more messages or gaps will come, up to the place.
	Progress
)

// An Extent is a place in each slot of a range.
type Extent struct {
	First, Last uint16
	Place
}

// Extents are in the order of their slots.
type Extents []Extent

// With returns them with one more slot.
func (all Extents) With(slot uint16, at Place) Extents {
	if n := len(all); n > 0 && all[n-1].Last+1 == slot && all[n-1].Place == at {
		all[n-1].Last = slot
		return all
	}
	return append(all, Extent{slot, slot, at})
}

// As returns a Gap or a Progress.
func (all Extents) As(kind TopicKind) Message {
	var b []byte
	for _, e := range all {
		b = wire.AppendUints(b, uint64(e.First), uint64(e.Last), e.Handoff, e.Term, e.Stamp, e.Number)
	}
	return Message{Topic: Topic{Kind: kind}, Payload: string(b)}
}

// Extents returns those of a Gap or a Progress.
func (m *Message) Extents() (all Extents) {
	for d := wire.NewDecoder([]byte(m.Payload)); d.More(); {
		all = append(all, Extent{uint16(d.Uint()), uint16(d.Uint()), Place{Reign{d.Uint(), d.Uint()}, d.Uint(), d.Uint()}})
	}
	return all
}

// LossReport returns a batch that tells a slot's subscribers that they may have missed a message. It is command.Relay with no id and no messages.
func LossReport(slot uint16) *Batch {
	return &Batch{Slot: slot, Writes: true, Commands: wire.AppendBytes(wire.AppendBytes([]byte{2}, []byte("relay")), []byte{})}
}
