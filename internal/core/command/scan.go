package command

import (
	"encoding/binary"
	"math"
	"strconv"

	"github.com/harrowgate/tappet/internal/base/glob"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/reply"
)

const (
	// One call of a scan looks at no more than about this much, whatever it asks for.
	scanMembersMax = 1000
	scanBytesMax   = 64 << 10
	// It ignores the count for a dictionary as small as this, as Redis does.
	scanWholeMax = 128
)

const (
	errPatternSize Failure = "ERR a pattern may be at most 256 bytes"
	errCursor      Failure = "ERR invalid cursor"
)

// scanMembers is HSCAN, SSCAN and ZSCAN. A cursor is a hash, so it means the same on every replica and after any change.
// A member that is present throughout a scan is therefore found exactly once.
func scanMembers(kind kv.Type) function {
	return func(c *Call, args [][]byte) error {
		cursor, err := strconv.ParseUint(string(args[2]), 10, 64)
		c.require(err == nil, errCursor)
		d := c.dictionary(args[1], kind)
		var found [][]byte
		var next uint32
		if !d.empty() {
			found, next = d.scan(uint32(min(cursor, math.MaxUint32))|firstCursor, c.parseScan(kind, args[3:]))
		}
		c.replyToScan(next, found)
		return nil
	}
}

func (c *Call) replyToScan(next uint32, found [][]byte) {
	c.Reply.Array(2)
	c.Reply.Bulk(strconv.AppendUint(c.name[:0], uint64(next), 10))
	c.Reply.Bulks(found)
}

type scanOptions struct {
	count      int
	pattern    []byte
	withValues bool
	typeName   []byte // It is nil for any type.
}

// parseScan takes the kind kv.String for a scan of keys.
func (c *Call) parseScan(kind kv.Type, o options) scanOptions {
	scan := scanOptions{count: 10, pattern: []byte("*"), withValues: kind != kv.Set}
	for len(o) > 0 && !c.failed() {
		switch {
		case o.take("count", 1):
			scan.count = min(c.integer(o.next()), scanMembersMax)
			c.require(scan.count > 0, ErrSyntax)
		case o.take("match", 1):
			scan.pattern = o.next()
			c.require(len(scan.pattern) <= glob.PatternBytesMax, errPatternSize)
		case kind == kv.String && o.take("type", 1):
			scan.typeName = append([]byte{}, o.next()...)
		case o.take("novalues", 0):
			c.require(kind == kv.Hash, "ERR NOVALUES option can only be used in HSCAN")
			scan.withValues = false
		case o.take("noscores", 0):
			c.require(kind == kv.SortedSet, "ERR NOSCORES option can only be used in ZSCAN")
			scan.withValues = false
		default:
			c.fail(ErrSyntax)
		}
	}
	return scan
}

// matches reports whether a name fits a pattern, and counts the work of finding out.
func (c *Call) matches(pattern, name []byte) bool {
	const comparisonsPerStep = 8
	fits, compared := glob.Compare(pattern, name)
	return c.spend(compared/comparisonsPerStep, 0) && fits
}

// scan returns what it finds from a cursor on, and the next cursor, which is 0 at the end.
func (d dictionary) scan(cursor uint32, o scanOptions) (found [][]byte, next uint32) {
	rest := span{d.rank(binary.BigEndian.AppendUint32(d.c.name[:0], cursor)), d.elements()}
	membersLeft, bytesLeft := o.count, scanBytesMax
	if d.members().len() <= scanWholeMax {
		membersLeft = scanWholeMax
	}
	for name, value := range d.walk(rest, kv.Ascending) {
		hash, member := binary.BigEndian.Uint32(name), name[cursorBytes:]
		if min(membersLeft, bytesLeft) <= 0 && hash != cursor { // No cursor lies between members that share a hash.
			return found, hash
		}
		cursor, membersLeft, bytesLeft = hash, membersLeft-1, bytesLeft-len(member)-len(value)
		switch {
		case !d.c.spend(lookupSteps, 0) || d.hasLapsed(name) || !d.c.matches(o.pattern, member):
		case !o.withValues:
			found = append(found, member)
		case d.kind == kv.SortedSet:
			found = append(found, member, reply.AppendFloat(nil, decodeScore(value)))
		default:
			found = append(found, member, value)
		}
	}
	return found, 0
}
