package kv

import (
	"bytes"
	"hash/maphash"
	"math/bits"
	"slices"
	"time"
)

// A layer is the uncommitted changes to one table, numbered from 1, in a chained hash table. Each chain runs from
// the latest change to the earliest, so a lookup finds a key's last, and dropping the oldest needs no unlinking.
type layer struct {
	changes []change // in order
	dropped int      // the number of the change before changes[0]
	chains  []int    // the number of each one's latest change; there are at least as many as changes
	chunk   []byte   // keys and small values share allocations
	bytes   int64    // as a table counts them
}

type change struct {
	key    []byte
	value  Value
	expiry int64 // 0 if the key goes
	stamp  time.Duration

	hash    uint64
	earlier int // the number of the next in its chain
	bytes   int64
}

const (
	changeOverheadBytes = 104 // beyond an entry's
	chunkBytes          = 4 << 10
	chainsMin           = 8
	idleChainsMax       = 1024 // an empty layer keeps no more
)

// seed keeps an attacker from picking keys of one chain. Nothing that a layer answers depends on it.
var seed = maphash.MakeSeed()

func (l *layer) chain(hash uint64) *int { return &l.chains[hash&uint64(len(l.chains)-1)] }

// last returns the number of the latest change.
func (l *layer) last() int { return l.dropped + len(l.changes) }

func (l *layer) get(key []byte) (v Value, expiry int64, found bool) {
	if len(l.changes) > 0 {
		hash := maphash.Bytes(seed, key)
		for n := *l.chain(hash); n > l.dropped; {
			c := &l.changes[n-l.dropped-1]
			if c.hash == hash && bytes.Equal(c.key, key) {
				return c.value, c.expiry, true
			}
			n = c.earlier
		}
	}
	return Value{}, 0, false
}

// add copies the change's key and small value. So many bytes of its large value are new.
func (l *layer) add(c change, largeBytes int) {
	c.key, c.value.Small, c.hash = l.keep(c.key), l.keep(c.value.Small), maphash.Bytes(seed, c.key)
	c.bytes = int64(entryBytes + recordSize(c.key, c.value.Small) + largeBytes)
	l.changes, l.bytes = append(l.changes, c), l.bytes+c.bytes
	if len(l.changes) > len(l.chains) {
		l.rehash()
	} else {
		l.link(len(l.changes) - 1)
	}
}

func (l *layer) rehash() {
	l.chains = make([]int, max(chainsMin, 1<<bits.Len(uint(len(l.changes)))))
	l.link(0)
}

func (l *layer) link(from int) {
	for i := from; i < len(l.changes); i++ {
		chain := l.chain(l.changes[i].hash)
		l.changes[i].earlier, *chain = *chain, l.dropped+i+1
	}
}

func (l *layer) keep(b []byte) []byte {
	if len(b) > cap(l.chunk)-len(l.chunk) {
		l.chunk = make([]byte, 0, max(4*len(b), chunkBytes))
	}
	l.chunk = append(l.chunk, b...)
	return l.chunk[len(l.chunk)-len(b):]
}

// undo takes back the changes after the given number.
func (l *layer) undo(last int) {
	for l.last() > last {
		c := &l.changes[len(l.changes)-1]
		*l.chain(c.hash) = c.earlier
		l.changes, l.bytes, *c = l.changes[:len(l.changes)-1], l.bytes-c.bytes, change{}
	}
}

// trim drops the changes up to a stamp. So a key leaves with its last change, not its first.
func (l *layer) trim(stamp time.Duration) {
	n := 0
	for ; n < len(l.changes) && l.changes[n].stamp <= stamp; n++ {
		l.bytes, l.changes[n] = l.bytes-l.changes[n].bytes, change{}
	}
	if l.dropped += n; 4*n >= len(l.changes) {
		l.changes = slices.Delete(l.changes, 0, n) // which keeps the memory
	} else {
		l.changes = l.changes[n:]
	}
	if len(l.changes) == 0 {
		if l.chunk = l.chunk[:0]; len(l.chains) > idleChainsMax {
			*l = layer{}
		}
	}
}

// shed fits the layer to the changes that it has now. The chains show how many it once had.
func (l *layer) shed() {
	if len(l.changes) == 0 {
		*l = layer{}
	} else if len(l.chains) > chainsMin*len(l.changes) {
		l.changes = slices.Clone(l.changes)
		l.rehash()
	}
}
