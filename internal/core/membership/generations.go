package membership

import (
	"slices"

	"github.com/harrowgate/tappet/internal/wire"
)

// A Generation tells a replica from its own older copies; see package recovery.
// It is a count, above a random number in which two copies that have counted as far differ.
// The top of the count says how often the replica has been copied to a new home.
type Generation uint64

const (
	drawnBits = 32
	homeShift = drawnBits + 20
	levelBit  = 1 << (drawnBits - 1)
)

// Next returns a later generation.
func (g Generation) Next(random uint64) Generation {
	return (g>>drawnBits+1)<<drawnBits | Generation(random>>(64-drawnBits))&^levelBit
}

// FirstInHome returns a generation below all that were drawn in the same home as g.
func (g Generation) FirstInHome() Generation { return g >> homeShift << homeShift }

// NextHome returns a generation above all that can be drawn in the same home as g.
func (g Generation) NextHome() Generation { return g.FirstInHome() + 1<<homeShift }

// InLaterHome reports whether g was drawn in a copy that has succeeded the other's directory.
func (g Generation) InLaterHome(other Generation) bool { return g.FirstInHome() > other }

// Level returns a new generation with the same count. Its record outdates nothing that was not outdated before.
func (g Generation) Level(random uint64) Generation {
	return g>>drawnBits<<drawnBits | Generation(random>>(64-drawnBits)) | levelBit
}

// IsLevel may be true by chance of one that an earlier version drew.
func (g Generation) IsLevel() bool { return g&levelBit != 0 }

// Replaces reports whether a log would record g in place of the other.
func (g Generation) Replaces(other Generation) bool {
	return g.After(other) || g.IsLevel() && g != other && !other.After(g)
}

// After goes by the count alone, so of two rivals the first to be recorded stays.
func (g Generation) After(other Generation) bool { return g>>drawnBits > other>>drawnBits }

// Generations has the latest known of each replica, if that is not 0. It is immutable, and in order of change.
// None is ever forgotten, since any replica that has left may be let in again, with an old copy of its disk.
type Generations []generationOf

type generationOf struct {
	id         ID
	generation Generation
}

// Of returns a replica's generation.
func (gs Generations) Of(id ID) Generation {
	for _, g := range gs {
		if g.id == id {
			return g.generation
		}
	}
	return 0
}

// With returns the generations, with the given one for the replica if that replaces the one that they have.
func (gs Generations) With(id ID, generation Generation) Generations {
	if !generation.Replaces(gs.Of(id)) {
		return gs
	}
	return append(slices.DeleteFunc(slices.Clone(gs), func(g generationOf) bool { return g.id == id }), generationOf{id, generation})
}

// Append appends the encoding of gs to b.
func (gs Generations) Append(b []byte) []byte {
	b = wire.AppendUints(b, uint64(len(gs)))
	for _, g := range gs {
		b = wire.AppendUints(b, uint64(g.id), uint64(g.generation))
	}
	return b
}

// DecodeGenerations is the inverse of Generations.Append.
func DecodeGenerations(d *wire.Decoder) (gs Generations) {
	for range d.Count() {
		gs = append(gs, generationOf{ID(d.Uint()), Generation(d.Uint())})
	}
	return gs
}
