package importer

import (
	"context"
	"math"

	"golang.org/x/sync/semaphore"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/resp"
)

const (
	roomBytesMax = 4 << 20
	// smallBytes is the most of a key that a worker may hold without one of the few places for large keys.
	smallBytes = 16 << 10
	// weighedElementsMax is the longest collection that the source is asked to weigh, since it goes through every element.
	weighedElementsMax = 2000
	// A page of a key that is larger, or was not weighed, counts as one element of the largest size.
	pageWeightMax = command.ValueBytesMax
	unweighed     = math.MaxInt64
	// noLimit is the spare memory of a source that has no maxmemory.
	noLimit = math.MaxInt64
)

// A room bounds the replies that a Redis has been asked for. They count towards its maxmemory, so too many would make it evict keys.
type room struct {
	bytes int64
	taken *semaphore.Weighted
	// pageBytesMax is for a page that turns out to have only the largest elements. All such pages together take half of the spare memory.
	pageBytesMax int64
	isLimited    bool
}

// newRoom takes a small part of the memory that the source can spare.
func newRoom(spareBytes int64) *room {
	bytes := min(max(spareBytes/8, 16<<10), roomBytesMax)
	return &room{bytes, semaphore.NewWeighted(bytes), spareBytes / 2 / max(1, bytes/pageWeightMax), spareBytes != noLimit}
}

// isAmple reports whether the server can be asked about thousands of keys at a time.
func (r *room) isAmple() bool { return r.bytes == roomBytesMax }

// workers bounds the questions under way. Each costs a Redis about a KiB, besides the data that is weighed.
// A Tappet's keys are not weighed, so any of them may be large.
func (r *room) workers() int {
	if r == nil {
		return 2 * placesMax
	}
	return int(min(r.bytes>>10, 1024))
}

// elementsMax bounds the pages of a key of the given type and weight. The elements so far say nothing of how large the next are.
func (r *room) elementsMax(kind string, weight int64) int {
	if r == nil || weight <= max(r.pageBytesMax, r.bytes) {
		return pageSizeMax
	}
	largest := int64(command.ValueBytesMax)
	if kind == "stream" {
		largest = entryBytesMax
	}
	return int(min(max(r.pageBytesMax/largest, 1), pageSizeMax))
}

// ask waits until replies of the given weight fit. A nil room has no limit.
func (r *room) ask(ctx context.Context, weight int64, s store, key string, commands ...words) ([]resp.Value, error) {
	if r != nil && weight > shortBytes {
		weight = min(weight, r.bytes)
		if err := r.taken.Acquire(ctx, weight); err != nil {
			return nil, err
		}
		defer r.taken.Release(weight)
	}
	return ask(ctx, s, key, commands...)
}

var lengthCommands = map[string]string{"string": "STRLEN", "hash": "HLEN", "set": "SCARD", "zset": "ZCARD", "list": "LLEN", "stream": "XLEN"}

// unpacking is how many times larger a key's elements can be than its memory. That matters only if the server may run out.
func (r *room) unpacking(kind string, elements int64) int64 {
	if !r.isLimited {
		return 1
	}
	switch kind {
	case "list": // It may be compressed, and LZF can pack 264 bytes into three.
		return 88
	case "stream": // Its entries may all share the names of their fields.
		return max(1, elements)
	}
	return 1
}

// weigh returns about how many bytes the key has. If the source may run out of memory, it is the most that the key can have.
func (r *reading) weigh() (int64, error) {
	length, known := lengthCommands[r.kind]
	if !known || r.room == nil {
		return 0, nil
	}
	replies, err := ask(r.ctx, r.from, r.key, words{length, r.key})
	factor := int64(1)
	if err == nil && r.kind != "string" {
		if replies[0].Int > weighedElementsMax {
			return unweighed, nil
		}
		factor = r.room.unpacking(r.kind, replies[0].Int)
		replies, err = ask(r.ctx, r.from, r.key, words{"MEMORY", "USAGE", r.key, "SAMPLES", "0"})
	}
	if _, refused := err.(refusal); refused { // Some hosted servers lack MEMORY.
		return unweighed, nil
	}
	if err != nil {
		return 0, err
	}
	return factor * replies[0].Int, nil
}
