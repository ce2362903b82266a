package check

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/maphash"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/harrowgate/tappet/history"
)

var errSpool = errors.New("the temporary file failed (TMPDIR says where it goes)")

var errKeys = errors.New("the history has too many keys for the memory limit; allow about 300 bytes for each")

// spooledKeyBytes is what a key takes besides its name, in the tables and as a group.
const spooledKeyBytes = 240

// keysBytesMin is allowed under any limit, since the process takes as much with no keys at all.
const keysBytesMin = 16 << 20

// errAppends asks for a history to be read again, with its values kept whole.
var errAppends = errors.New("the history has an append")

// A spool holds a history as records, in memory up to a limit and in a temporary file beyond it.
type spool struct {
	encoder
	bytesMax     int64 // kept in memory, and loaded in one batch
	keysBytesMax int64 // Keys never go to the file.
	keys         keyTable

	mu            sync.Mutex
	pages         []page
	keptBytes     int64
	file          *os.File
	fileBytes     int64
	ops, answered int
	faults        []history.Fault
	tallies       []tally // by key, of the operations that name it first
	leaders       forest  // of the keys that share operations
}

// A page is the records of one chunk, each after its first key and its length.
type page struct {
	part, index int
	data        []byte // nil if it is in the file
	offset      int64
	size        int
	provenance  provenance
}

type tally struct{ ops, cells, bytes int }

// A group is a set of keys that no operation links to any other key. A history is linearizable if
// and only if each of its groups is.
type group struct {
	tally
	leader  uint32
	records *records // while loaded
	valid   bool
	gaveUp  string // why more effort would not help
	stuck   *Stuck
	reason  int // in Result.Unfinished
}

// memoryBytes estimates what settling the group takes.
func (g *group) memoryBytes() int64 { return int64(g.bytes + 200*g.ops + 50*g.cells) }

func (s *spool) close() {
	if s.file != nil {
		s.file.Close()
	}
}

// A pageWriter is the scratch space for turning one chunk into a page.
type pageWriter struct {
	data, record []byte
	keys         []uint32 // of every record, one after another
	tallies      []tally  // of every record
}

var pageWriters = sync.Pool{New: func() any { return new(pageWriter) }}

func (s *spool) add(file string, c chunk) error {
	w := pageWriters.Get().(*pageWriter)
	defer pageWriters.Put(w)
	w.data, w.keys, w.tallies = w.data[:0], w.keys[:0], w.tallies[:0]
	var ops, answered int
	var lastName string
	var faults []history.Fault
	var lines provenance
	for entry, err := range c.entries {
		if err == nil {
			err = lines.add(file, provenanceOf(entry))
		}
		if err != nil {
			return err
		} else if entry.Fault != nil {
			faults = append(faults, *entry.Fault)
		}
		op := entry.Op
		if op == nil {
			continue
		}
		if ops++; op.Answered() {
			answered++
		} else if !op.Writes() {
			continue
		}
		if !s.verbatim && appends(op) {
			return errAppends
		}
		first := len(w.keys)
		for _, name := range op.Keys {
			if len(w.keys) > 0 && name == lastName {
				w.keys = append(w.keys, w.keys[len(w.keys)-1])
			} else {
				w.keys, lastName = append(w.keys, s.keys.number(name)), name
			}
		}
		w.record = s.appendRecord(w.record[:0], op, c.part, w.keys[first:])
		w.data = binary.AppendUvarint(binary.AppendUvarint(w.data, uint64(w.keys[first])), uint64(len(w.record)))
		w.data = append(w.data, w.record...)
		w.tallies = append(w.tallies, tally{1, len(op.Keys), len(w.record)})
	}

	if s.keys.bytes.Load() > s.keysBytesMax {
		return errKeys
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	s.ops, s.answered, s.faults = s.ops+ops, s.answered+answered, append(s.faults, faults...)
	if len(w.keys) > 0 {
		s.leaders.grow(int(slices.Max(w.keys)) + 1)
	}
	s.tallies = append(s.tallies, make([]tally, len(s.leaders)-len(s.tallies))...)
	keys := w.keys
	for _, t := range w.tallies {
		s.tallies[keys[0]].add(t)
		s.leaders.join(keys[0], keys[1:t.cells]...)
		keys = keys[t.cells:]
	}
	if err := s.keep(page{part: c.part, index: c.index, size: len(w.data), provenance: lines}, w.data); err != nil {
		return fmt.Errorf("%w: %w", errSpool, err)
	}
	return nil
}

// provenances ends the adding, and returns what each part shows about its recorder.
func (s *spool) provenances(names []string) ([]provenance, error) {
	slices.SortFunc(s.pages, func(a, b page) int { return cmp.Or(a.part-b.part, a.index-b.index) })
	parts := make([]provenance, len(names))
	for _, p := range s.pages {
		if err := parts[p.part].add(names[p.part], p.provenance); err != nil {
			return nil, err
		}
	}
	return parts, nil
}

func (t *tally) add(more tally) {
	*t = tally{t.ops + more.ops, t.cells + more.cells, t.bytes + more.bytes}
}

func (s *spool) keep(p page, data []byte) (err error) {
	if s.keptBytes+int64(p.size) <= s.bytesMax/2 || p.size == 0 {
		p.data = append([]byte{}, data...)
		s.keptBytes += int64(p.size)
		s.pages = append(s.pages, p)
		return nil
	}
	if s.file == nil {
		if s.file, err = temporaryFile(); err != nil {
			return err
		}
	}
	p.offset = s.fileBytes
	s.fileBytes += int64(p.size)
	s.pages = append(s.pages, p)
	_, err = s.file.WriteAt(data, p.offset)
	return err
}

// groups returns the groups, largest first.
func (s *spool) groups() []*group {
	for key, t := range s.tallies {
		if s.leaders[key] = s.leaders.root(uint32(key)); s.leaders[key] != uint32(key) {
			s.tallies[s.leaders[key]].add(t)
		}
	}
	var groups []*group
	for key, leader := range s.leaders {
		if leader == uint32(key) {
			groups = append(groups, &group{tally: s.tallies[key], leader: leader})
		}
	}
	s.tallies = nil
	slices.SortFunc(groups, func(a, b *group) int { return b.bytes - a.bytes })
	return groups
}

const fillersMax = 8

// load sends groups with their records. Each batch of them takes one pass over the spool.
func (s *spool) load(ctx context.Context, groups []*group, loaded chan<- *group) error {
	for len(groups) > 0 && ctx.Err() == nil {
		// Each filler reads all pages for a share of the groups, so records stay in order with no lock.
		shares := make([][]*group, min(runtime.GOMAXPROCS(0), fillersMax, len(groups), len(s.pages)))
		var count int
		for bytes := int64(0); count < len(groups) && bytes <= s.bytesMax; count++ {
			g := groups[count]
			g.records = &records{data: make([]byte, 0, g.bytes), starts: make([]int, 0, g.ops), names: s.keys.names}
			bytes += int64(g.bytes + 8*g.ops + 300)
			shares[count%len(shares)] = append(shares[count%len(shares)], g)
		}
		var fillers errgroup.Group
		for _, share := range shares {
			fillers.Go(func() error { return s.fill(ctx, share) })
		}
		if err := fillers.Wait(); err != nil {
			return fmt.Errorf("%w: %w", errSpool, err)
		}
		// Once the context has ended, records may be missing, and what is left could pass.
		for ; count > 0 && ctx.Err() == nil; count-- {
			loaded <- groups[0]
			groups = groups[1:]
		}
	}
	return nil
}

func (s *spool) fill(ctx context.Context, groups []*group) error {
	byKey := s.byKey(groups)
	var buffer []byte
	for _, p := range s.pages {
		if ctx.Err() != nil {
			break
		}
		d := decoder{data: p.data}
		if p.data == nil {
			buffer = slices.Grow(buffer[:0], p.size)[:p.size]
			if _, err := s.file.ReadAt(buffer, p.offset); err != nil {
				return err
			}
			d.data = buffer
		}
		for len(d.rest()) > 0 {
			g := byKey[d.number()]
			if record := d.take(int(d.number())); g != nil {
				g.records.add(record)
			}
		}
	}
	return nil
}

// byKey returns each key's group, or nil if it is not among these.
func (s *spool) byKey(groups []*group) []*group {
	byKey := make([]*group, len(s.leaders))
	for _, g := range groups {
		byKey[g.leader] = g
	}
	for key, leader := range s.leaders {
		byKey[key] = byKey[leader]
	}
	return byKey
}

// A keyTable numbers keys for many goroutines at once. Its maps give the collector nothing to do.
type keyTable struct {
	shards [256]struct {
		sync.Mutex
		numbers map[[3]uint32]uint32 // by 96 bits of a hash that nobody can predict
	}
	mu    sync.Mutex
	names []string
	texts arena
	bytes atomic.Int64
}

var keySeeds = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

func (t *keyTable) number(name string) uint32 {
	a, b := maphash.String(keySeeds[0], name), maphash.String(keySeeds[1], name)
	shard, hash := &t.shards[uint8(b>>32)], [3]uint32{uint32(a), uint32(a >> 32), uint32(b)}
	shard.Lock()
	defer shard.Unlock()
	number, known := shard.numbers[hash]
	if !known {
		if shard.numbers == nil {
			shard.numbers = map[[3]uint32]uint32{}
		}
		t.mu.Lock()
		number, t.names = uint32(len(t.names)), append(t.names, t.texts.add(bytesOf(name)))
		t.mu.Unlock()
		shard.numbers[hash] = number
		t.bytes.Add(spooledKeyBytes + int64(len(name)))
	}
	return number
}
