package arena

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
)

// spillBytes is about what one Spill writes.
const spillBytes = 1 << 20

// A File is empty at first, and is for one moment. It is read while it is written. Close must not wait, since any goroutine may end a moment.
type File interface {
	io.ReaderAt
	io.WriterAt
	Close()
}

// An Extent is some bytes that a moment has spilled. Their checksum stays in memory.
type Extent struct {
	offset      int64
	length, sum uint32
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type spillFile struct {
	File           // It is nil until the first write.
	size    int64  // This much has been put, apart from the pending bytes.
	pending []byte // These are being gathered or written.

	failure  error // After this, nothing more is written,
	lostFrom int64 // so all from this offset on is lost.
}

func (f *spillFile) close() {
	if f.File != nil {
		f.File.Close()
	}
}

// A Spiller moves what moments keep to their files. A process has one.
type Spiller struct {
	Open   func() (File, error)
	buffer []byte
}

// A Step is what one Spill has done. Part of what is written of a value may stay in memory, because the owner shares it.
type Step struct {
	Written, Freed int64
	Err            error
}

// Spill writes about a megabyte for the moment that keeps the most.
//
// The memory is freed even if it cannot be written, since a reader can begin again and a process that is killed loses more.
// The error is returned once for each moment, whose readers fail if they come to what has been lost.
func (s *Spiller) Spill() Step {
	m := greediest()
	if m == nil {
		return Step{}
	}
	defer m.letGo()
	m.spills.Store(true)
	f := &m.file // Only this goroutine changes it, and so reads it without the lock.
	m.Lock()
	f.pending, m.freed = s.buffer[:0], 0
	m.Unlock()
	for len(f.pending) < spillBytes && (m.spillBlock() || m.values != nil && m.values.Spill()) {
	}
	var err error
	file := f.File
	if f.failure == nil && file == nil {
		file, err = s.Open()
	}
	if f.failure == nil && err == nil {
		_, err = file.WriteAt(f.pending, f.size)
	}
	m.Lock()
	defer m.Unlock()
	if err != nil {
		f.failure, f.lostFrom = err, f.size
	}
	s.buffer = f.pending
	f.File, f.size, f.pending = file, f.size+int64(len(f.pending)), nil
	return Step{int64(len(s.buffer)), m.freed, err}
}

func (m *Moment) spillBlock() bool {
	m.Lock()
	defer m.Unlock()
	last := len(m.kept) - 1
	if last < 0 {
		return false
	}
	if m.spilled == nil {
		m.spilled = map[uintptr]Extent{}
	}
	b := m.kept[last]
	block := b.slab.bytes(b.place)
	m.spilled[addressOf(block)] = m.Put(block)
	m.kept, m.returned = m.kept[:last], append(m.returned, b)
	m.returning.Store(true)
	m.count(&m.blockBytes, &books.keptBlocks, -int64(len(block)))
	return true
}

// Put adds bytes to the moment's file. It is for Values.Spill, which must have locked the moment.
func (m *Moment) Put(b []byte) Extent {
	f := &m.file
	e := Extent{f.size + int64(len(f.pending)), uint32(len(b)), crc32.Checksum(b, castagnoli)}
	f.pending = append(f.pending, b...)
	return e
}

var errDamaged = errors.New("it has changed on the disk")

// Get returns what was put, in the buffer if that has room. If it cannot, it returns nil, and the moment has an Err. The moment must not be locked.
func (m *Moment) Get(e Extent, buffer []byte) []byte {
	buffer = slices.Grow(buffer[:0], int(e.length))[:e.length]
	m.Lock()
	f := m.file
	if e.offset >= f.size {
		copy(buffer, f.pending[e.offset-f.size:])
	}
	m.Unlock()
	var err error
	switch {
	case e.offset >= f.size:
	case f.failure != nil && e.offset >= f.lostFrom:
		err = f.failure
	default:
		if _, err = f.ReadAt(buffer, e.offset); crc32.Checksum(buffer, castagnoli) != e.sum {
			err = cmp.Or(err, errDamaged)
		}
	}
	if err != nil {
		m.failure.Store(new(fmt.Errorf("part of a frozen state had to leave memory, and was lost: %v", err))) // An EOF must not pass for the state's end.
		return nil
	}
	return buffer
}

// Spills reports whether the moment has had to.
func (m *Moment) Spills() bool { return m.spills.Load() }

// FailReaders gives each of the arena's moments an Err, so that its readers end soon.
func (a *Arena) FailReaders(err error) {
	for _, m := range a.moments {
		m.failure.Store(&err)
	}
}

// Err is nil unless a reader has failed to get something back, or is to end. What has been read of the moment is then incomplete. A nil moment has none.
func (m *Moment) Err() error {
	if m == nil || m.failure.Load() == nil {
		return nil
	}
	return *m.failure.Load()
}
