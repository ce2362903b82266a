package patience

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/base/fifo"
	"github.com/harrowgate/tappet/internal/wire"
)

// The kernel closes a dead process's connections, so its clients resend at once, long before any warning is due. But the other
// nodes see the death first. They hold all writes while its witnesses testify to what it had not answered, which then counts as marked.

const (
	// testimonyWithin is how long writes are held after a death.
	testimonyWithin = 200 * time.Millisecond
	// linesMax bounds a ledger. It is enough for two million writes a second in one loop.
	linesMax = 1 << 18
)

// A ledger has a numbered line for each write that is in doubt, but for the first of a volley. Some clients resend only what
// is unanswered, which need not begin a volley. A witness keeps a copy of the ledger in an array, so a write costs it no search.
type ledger struct {
	lines   uint32 // They are numbered from 1 to this.
	free    []uint32
	entered []entry // since the last frame
	struck  []strike
	memory  fifo.Memory[strike]
}

type entry struct {
	line  uint32
	write uint64
}

// A strike frees a line, once the reply has had time to be read.
type strike struct {
	line uint32
	at   time.Duration
}

// enter returns the write's line, or 0 if the ledger is full.
func (l *ledger) enter(write uint64) (line uint32) {
	if last := len(l.free) - 1; last >= 0 {
		line, l.free = l.free[last], l.free[:last]
	} else if l.lines < linesMax {
		l.lines++
		line = l.lines
	} else {
		return 0
	}
	l.entered = append(l.entered, entry{line, write})
	return line
}

// appendChanges appends the lines that have been entered, each with its write, and then those that are free again. Each list has its length first.
func (l *ledger) appendChanges(b []byte, now time.Duration) []byte {
	b = binary.AppendUvarint(b, uint64(len(l.entered)))
	for _, e := range l.entered {
		b = binary.BigEndian.AppendUint64(binary.AppendUvarint(b, uint64(e.line)), e.write)
	}
	due := 0
	for due < len(l.struck) && now-l.struck[due].at >= crossingTime {
		due++
	}
	b = binary.AppendUvarint(b, uint64(due))
	for _, s := range l.struck[:due] {
		b, l.free = binary.AppendUvarint(b, uint64(s.line)), append(l.free, s.line)
	}
	l.entered, l.struck = l.entered[:0], l.struck[due:]
	return b
}

// strike is for a write that its client will not resend.
func (c *Conn) strike(now time.Duration, w *write) {
	if w.line != 0 {
		l := &c.announcer.ledger
		l.struck, w.line = l.memory.Append(l.struck, strike{w.line, now}), 0
	}
}

// Leave is for a connection that is closed, or leaves its loop.
func (c *Conn) Leave(now time.Duration) {
	for i := range c.writes {
		c.strike(now, &c.writes[i])
	}
}

// A ledgerCopy is what a witness has of a ledger. It outlasts any silence, since a node may freeze before it is killed.
type ledgerCopy struct {
	node   int
	writes []uint64 // by line, or 0
}

func (l *ledgerCopy) takeChanges(d *wire.Decoder) {
	for range d.Count() {
		if line, write := d.Uint(), d.Take(8); d.Err() != nil || line > linesMax {
			d.Fail()
		} else {
			l.writes = append(l.writes, make([]uint64, max(0, int(line)+1-len(l.writes)))...)
			l.writes[line] = binary.BigEndian.Uint64(write)
		}
	}
	for range d.Count() {
		if line := d.Uint(); line < uint64(len(l.writes)) {
			l.writes[line] = 0
		}
	}
}

// Testify is for a node that has ended. It forgets that, and returns a testimony for each of its loops that had writes in doubt.
//
// A testimony is a run of records. Each has a number, which every witness gives it alike, then a write, and the count of its
// volley's requests. That is 0 for a line of the ledger. Otherwise the bytes behind the write and the start of those follow.
func (w *Witness) Testify(node int) (testimonies [][]byte) {
	for _, number := range slices.Sorted(maps.Keys(w.ledgers)) {
		if w.ledgers[number].node != node {
			continue
		}
		var b []byte
		if a := w.announcers[number]; a != nil {
			for _, volley := range slices.Sorted(maps.Keys(a.volleys)) {
				v := a.volleys[volley]
				b = wire.AppendBytes(wire.AppendUints(b, volley, v.write, uint64(v.requests), uint64(v.bytes)), v.following)
			}
		}
		for line, write := range w.ledgers[number].writes {
			if write != 0 {
				b = wire.AppendUints(b, (number+uint64(line))^write, write, 0)
			}
		}
		if len(b) > 0 {
			testimonies = append(testimonies, b)
		}
		delete(w.ledgers, number)
		delete(w.announcers, number)
	}
	return testimonies
}

// HearDeath must come before any write is taken that has arrived after another node's death.
func (ms *Marks) HearDeath(now time.Duration) { ms.holdsUntil = now + testimonyWithin }

// HearTestimony makes a mark of each record that no other witness has brought yet. It does not keep the testimony.
func (ms *Marks) HearTestimony(now time.Duration, testimony []byte) error {
	if ms.testified == nil {
		ms.testified = map[uint64]time.Duration{}
	}
	// With one lease, the copy of a volley would use up the marks of other connections' equal writes.
	until := now + resendAgainWithin
	ofVolleys, ofLines := &lease{until: until}, &lease{until: until}
	d := wire.NewDecoder(testimony)
	for d.More() {
		number, write, requests := d.Uint(), d.Uint(), int(d.Uint())
		m := &mark{lease: ofLines, count: 1, requests: 1}
		if requests > 0 {
			m = &mark{lease: ofVolleys, count: 1, isVolley: true, requests: requests, bytes: int(d.Uint()), following: bytes.Clone(d.Bytes())}
			m.isCut = len(m.following) < m.bytes
		}
		if _, isKnown := ms.testified[number]; !isKnown && d.Err() == nil {
			ms.testified[number] = until
			ms.add(write, m)
		}
	}
	return d.Err()
}

func (ms *Marks) forgetDeaths(before time.Duration) {
	maps.DeleteFunc(ms.testified, func(_ uint64, until time.Duration) bool { return until < before })
	if ms.holdsUntil < before {
		ms.holdsUntil = 0
	}
}
