package survey

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"sync"

	"github.com/harrowgate/tappet/internal/base/glob"
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/resp"
)

// A cursor is a slot, and a position among its keys. It names no group or node, so it holds wherever the slot is served.
type cursor uint64

func cursorAt(slot uint16, position uint32) cursor {
	return cursor(slot)<<kv.PositionBits | cursor(position)
}

func (c cursor) slot() uint16     { return uint16(c >> kv.PositionBits) }
func (c cursor) position() uint32 { return uint32(c % (1 << kv.PositionBits)) }

const (
	cursorsEnd = placement.Slots << kv.PositionBits
	// A scan of one node puts a stamp above the cursor. Some clients keep the two in a double.
	stampsEnd = 1 << 53 / cursorsEnd

	scanCountMax = 1000
	scanBytesMax = 64 << 10 // After so many bytes of keys, a SCAN asks no further group.

	errCursor resp.ServerError = "ERR invalid cursor"
)

// A scanQuery says which keys a scan is for.
type scanQuery struct {
	pattern     []byte
	typeName    string // It is empty for any type.
	count       int    // About so many keys are looked at for one page.
	first, last uint16 // No key of another slot can match.
}

// A scanPage is what one step of a scan has found.
type scanPage struct {
	keys [][]byte // They point into a reply that nobody else has.
	next cursor
	full bool // The step stopped because it had done enough, and not at the end of its range.
	// These count the keys that were looked at, whether they matched or not.
	seen, seenBytes int
}

// Scan is SCAN. It lists this node's keys, and fails if the node's slots change before it is done.
// A scan for all the keys of one tag goes by slot instead, as a command with a key does. So does any scan on a plain address.
func Scan(h Host, args [][]byte) ([]byte, error) {
	given, q, err := parseScan(args[1:])
	if err != nil {
		return nil, err
	}
	if h.Forwards() {
		return scanReply(clusterKeys{h}, given, 0, q)
	}
	oneSlot := q.first == q.last
	space, err := localKeysOf(h, oneSlot && (given != 0 || wholeTag.Match(q.pattern)))
	if err != nil {
		return nil, err
	}
	if oneSlot {
		return scanReply(space, given, 0, q)
	}
	return scanReply(space, given, h.Shared().stamps.of(space.slots()), q)
}

// scanStamps numbers the sets of slots that a node's scans have met. A cursor has too few bits for a checksum to tell them apart.
type scanStamps struct {
	mu    sync.Mutex
	slots []placement.SlotRange
	stamp uint64 // It starts at random, so that a cursor of another node or an earlier process is refused too.
}

// of returns the stamp of the slots, which is a new one unless they are those of the last call.
func (s *scanStamps) of(slots []placement.SlotRange) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.stamp == 0 || !slices.Equal(slots, s.slots) {
		s.slots, s.stamp = slots, 1+cmp.Or(s.stamp, rand.Uint64())%(stampsEnd-1)
	}
	return s.stamp
}

// ScanSlots is CLUSTER SCAN, which takes one step of a scan of the whole cluster.
func ScanSlots(h Host, args [][]byte) ([]byte, error) {
	given, q, err := parseScan(args[2:])
	if err != nil {
		return nil, err
	}
	space, err := keyspaceOf(h, true)
	if err != nil {
		return nil, err
	}
	return scanReply(oneStep{space}, given, 0, q)
}

// oneStep ends each page with its range, since the next range may be another node's.
type oneStep struct{ keyspace }

func (s oneStep) scan(from cursor, q *scanQuery) (scanPage, error) {
	page, err := s.keyspace.scan(from, q)
	page.full = true
	return page, err
}

// scanReply answers with the page at the cursor that a client has given. A scan by slot has the stamp 0.
func scanReply(space keyspace, given, stamp uint64, q scanQuery) ([]byte, error) {
	switch {
	case stamp == 0 && given >= cursorsEnd:
		return nil, errCursor
	case given != 0 && given/cursorsEnd != stamp:
		return nil, errSlotsChanged
	}
	var keys []byte
	found := 0
	at := max(cursor(given%cursorsEnd), cursorAt(q.first, 0))
	for bytes, full := 0, false; !full && at.slot() <= q.last; {
		page, err := space.scan(at, &q)
		if err != nil {
			return nil, err
		}
		const framingBytes = len("$100\r\n\r\n")
		keys = slices.Grow(keys, page.seenBytes+framingBytes*len(page.keys))
		for _, key := range page.keys {
			keys = resp.AppendBulk(keys, key)
		}
		found, at = found+len(page.keys), page.next
		q.count -= page.seen
		bytes += page.seenBytes
		full = page.full || q.count <= 0 || bytes >= scanBytesMax
	}
	next := stamp*cursorsEnd + uint64(at)
	if at.slot() > q.last {
		next = 0
	}
	return append(resp.AppendArray(resp.AppendBulk(resp.AppendArray(nil, 2), strconv.FormatUint(next, 10)), found), keys...), nil
}

var wholeTag = regexp.MustCompile(`^\{[^}]+\}\*$`)

func newScanQuery(pattern []byte, count int) (scanQuery, error) {
	q := scanQuery{pattern: pattern, count: count}
	if len(pattern) > glob.PatternBytesMax {
		return q, resp.ServerError(fmt.Sprintf("ERR a pattern may be at most %d bytes", glob.PatternBytesMax))
	}
	q.first, q.last = placement.PatternSlots(pattern)
	return q, nil
}

// parseScan reads `cursor [MATCH pattern] [COUNT n] [TYPE type]`.
func parseScan(args [][]byte) (given uint64, q scanQuery, err error) {
	given, err = strconv.ParseUint(string(args[0]), 10, 64)
	if err != nil {
		return 0, q, errCursor
	}
	pattern, count, typeName := []byte("*"), int64(10), ""
	for args = args[1:]; len(args) >= 2; args = args[2:] {
		var w command.Word
		switch string(w.Of(args[0])) {
		case "match":
			pattern = args[1]
		case "type":
			typeName = cmp.Or(string(w.Of(args[1])), "none")
		case "count":
			n, ok := resp.ParseInt(args[1])
			if !ok {
				return 0, q, command.ErrNotInteger
			}
			count = n
		default:
			return 0, q, command.ErrSyntax
		}
	}
	if len(args) > 0 || count < 1 {
		return 0, q, command.ErrSyntax
	}
	q, err = newScanQuery(pattern, int(min(count, scanCountMax)))
	q.typeName = typeName
	return given, q, err
}
