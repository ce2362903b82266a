package kv

import (
	"bytes"
	"hash/maphash"
	"iter"
	"math/bits"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/base/fifo"
)

// A layer is a list of uncommitted changes, numbered from 1, with a chained hash table over it. Each chain runs from
// the latest change to the earliest, so a lookup finds a key's last, and dropping the oldest needs no unlinking.
type layer struct {
	changes []change
	memory  fifo.Memory[change]
	dropped int           // The number of the change before changes[0].
	chains  []links       // The latest change of each chain. There are at least as many as changes.
	chunk   []byte        // Keys and small values share allocations.
	filled  []filledChunk // The oldest is first.
	bytes   int64         // What the changes would take in a table.
	copied  int64         // What their splices hold beyond that.
}

// A filledChunk can be used again once the change with this number has been trimmed.
type filledChunk struct {
	chunk []byte
	last  int
}

// A space keeps equal keys apart. It is a key's slot, or an element's collection.
type space uint64

// links are numbers of changes. Each change is in one chain for its key, and in one for its space.
type links struct{ byKey, bySpace int }

// A holding is what a key or an element holds.
type holding struct {
	value  Value
	expiry int64
	delta  *delta // Every collection in an overlay has one, and so do its elements.
}

// deleted is the expiry of what is absent. It has always passed.
const deleted = 0

type change struct {
	space space
	key   []byte
	holding
	stamp time.Duration

	number  int
	hash    uint64
	earlier links
	bytes   int32
	copied  int32
}

const (
	changeOverheadBytes = 144 // What a change takes in a layer, beyond what it would in a table.
	chunkBytes          = 4 << 10
	filledChunksMax     = 64
	chainsMin           = 8
	idleChainsMax       = 1024 // An empty layer keeps no more.
)

// processSeed keeps an attacker from picking keys of one chain. Nothing that a layer answers depends on it.
var processSeed = maphash.MakeSeed()

func layerHash(in space, key []byte) uint64 { return maphash.Bytes(processSeed, key) + uint64(in) }

func (l *layer) chain(hash uint64) *links { return &l.chains[hash&uint64(len(l.chains)-1)] }

// last returns the number of the latest change.
func (l *layer) last() int { return l.dropped + len(l.changes) }

func (l *layer) at(number int) *change { return &l.changes[number-l.dropped-1] }

// get returns a key's latest change or nil. The pointer is valid until the layer changes.
func (l *layer) get(in space, key []byte) *change {
	if len(l.changes) == 0 {
		return nil
	}
	hash := layerHash(in, key)
	for n := l.chain(hash).byKey; n > l.dropped; {
		c := l.at(n)
		if c.hash == hash && c.space == in && bytes.Equal(c.key, key) {
			return c
		}
		n = c.earlier.byKey
	}
	return nil
}

// all yields the latest change of each key in a space, if that came after the given number.
func (l *layer) all(in space, after int) iter.Seq[*change] {
	return func(yield func(*change) bool) {
		if len(l.changes) == 0 {
			return
		}
		for n := l.chain(uint64(in)).bySpace; n > max(after, l.dropped); n = l.at(n).earlier.bySpace {
			if c := l.at(n); c.space == in && l.get(in, c.key) == c && !yield(c) {
				return
			}
		}
	}
}

// add copies the change's key and small value. The change will add so many bytes to the state.
func (l *layer) add(in space, key []byte, h holding, at clock, bytes int) {
	l.changes = l.memory.Append(l.changes, change{})
	c := l.at(l.last())
	c.holding = h
	c.value.Small = l.keep(h.value.Small)
	c.space, c.key, c.stamp = in, l.keep(key), at.now
	c.number, c.hash, c.bytes = l.last(), layerHash(in, key), int32(bytes)
	l.bytes += int64(bytes)
	if len(l.changes) > len(l.chains) {
		l.rehash()
	} else {
		l.link(c)
	}
}

// noteCopy is for a change that has just been added, and holds a copy of so many bytes that the state will not gain.
func (l *layer) noteCopy(bytes int) {
	l.at(l.last()).copied = int32(bytes)
	l.copied += int64(bytes)
}

func (l *layer) uncharge(c *change) {
	l.bytes, l.copied = l.bytes-int64(c.bytes), l.copied-int64(c.copied)
}

func (l *layer) rehash() {
	l.chains = make([]links, max(chainsMin, 1<<bits.Len(uint(len(l.changes)))))
	for i := range l.changes {
		l.link(&l.changes[i])
	}
}

func (l *layer) link(c *change) {
	byKey, bySpace := &l.chain(c.hash).byKey, &l.chain(uint64(c.space)).bySpace
	c.earlier = links{*byKey, *bySpace}
	*byKey, *bySpace = c.number, c.number
}

// keep returns a copy of b that stays as it is until the layer is trimmed, even if its change is undone.
func (l *layer) keep(b []byte) []byte {
	if len(b) > chunkBytes/4 {
		return slices.Clip(bytes.Clone(b))
	}
	if len(b) > cap(l.chunk)-len(l.chunk) {
		l.replaceChunk()
	}
	l.chunk = append(l.chunk, b...)
	return slices.Clip(l.chunk[len(l.chunk)-len(b):])
}

// replaceChunk prefers an old one, which is likely to be in the cache, and makes no garbage.
func (l *layer) replaceChunk() {
	if l.chunk != nil && len(l.filled) < filledChunksMax {
		l.filled = append(l.filled, filledChunk{l.chunk, l.last()})
	}
	if len(l.filled) > 0 && l.filled[0].last <= l.dropped {
		l.chunk = l.filled[0].chunk[:0]
		l.filled = slices.Delete(l.filled, 0, 1)
	} else {
		l.chunk = make([]byte, 0, chunkBytes)
	}
}

// undo takes back the latest change, and returns it.
func (l *layer) undo() change {
	c := *l.at(l.last())
	l.chain(c.hash).byKey, l.chain(uint64(c.space)).bySpace = c.earlier.byKey, c.earlier.bySpace
	l.changes = slices.Delete(l.changes, len(l.changes)-1, len(l.changes))
	l.uncharge(&c)
	return c
}

// upTo returns the changes that are stamped no later than the given time.
func (l *layer) upTo(stamp time.Duration) []change {
	n := 0
	for n < len(l.changes) && l.changes[n].stamp <= stamp {
		n++
	}
	return l.changes[:n]
}

// trim drops those. So a key leaves with its last change, not its first.
func (l *layer) trim(stamp time.Duration) {
	n := len(l.upTo(stamp))
	for i := range n {
		l.uncharge(&l.changes[i])
	}
	l.dropped += n
	clear(l.changes[:n])
	l.changes = l.changes[n:]
	if len(l.changes) == 0 {
		l.chunk = l.chunk[:0]
		if len(l.chains) > idleChainsMax {
			l.shed()
		}
	}
}

// shed fits the layer to the changes that it has now. The chains show how many it once had.
func (l *layer) shed() {
	if len(l.changes) == 0 {
		*l = layer{dropped: l.dropped}
	} else if len(l.chains) > chainsMin*len(l.changes) {
		l.memory, l.filled = fifo.Memory[change]{}, nil
		l.changes = l.memory.Fit(l.changes)
		l.rehash()
	}
}
