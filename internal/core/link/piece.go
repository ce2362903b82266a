package link

import (
	"maps"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/wire"
)

const (
	parcelBytesMax = 64 << 20
	arrivalTicks   = 500 // that an append may go without its next piece
)

// A piece is part of one append; or padding, if its size is 0.
type piece struct {
	group        placement.GroupID
	id           uint64 // the append's checksum: a number might be used again after a restart
	offset, size uint64 // of this piece in the append, and of that
	data         []byte
}

func (p piece) append(b []byte) []byte {
	if b = wire.AppendBytes(b, p.data); len(p.data) == 0 {
		return b
	}
	return wire.AppendUints(b, uint64(p.group), p.id, p.offset, p.size)
}

func decodePiece(d *wire.Decoder) (p piece) {
	if data := d.Bytes(); len(data) > 0 {
		p = piece{placement.GroupID(d.Uint()), d.Uint(), d.Uint(), d.Uint(), data}
	}
	if p.size > parcelBytesMax {
		d.Fail()
	}
	return p
}

// An Assembler puts one peer's pieces together, for one append of each group at a time.
type Assembler struct {
	arriving map[placement.GroupID]*arrival
}

type arrival struct {
	id, size   uint64
	data       []byte
	quietTicks int
}

// Assemble returns the append whose last piece the frame has, or nil. One that has lost a piece is lost.
func (a *Assembler) Assemble(h Head) []byte {
	next := h.piece
	if next.size == 0 {
		return nil
	}
	if a.arriving == nil {
		a.arriving = map[placement.GroupID]*arrival{}
	}
	if next.offset == 0 {
		a.arriving[next.group] = &arrival{id: next.id, size: next.size}
	}
	so := a.arriving[next.group]
	if so == nil || so.id != next.id || so.size != next.size || uint64(len(so.data)) != next.offset {
		return nil
	}
	if so.data, so.quietTicks = append(so.data, next.data...), 0; uint64(len(so.data)) < so.size {
		return nil
	}
	delete(a.arriving, next.group)
	return so.data
}

func (a *Assembler) expire() {
	maps.DeleteFunc(a.arriving, func(_ placement.GroupID, so *arrival) bool {
		so.quietTicks++
		return so.quietTicks > arrivalTicks
	})
}
