package command

import (
	"encoding/binary"

	"github.com/dchest/siphash"

	"github.com/harrowgate/tappet/internal/core/kv"
)

// A dictionary maps members to values, and is what hashes, sets and sorted sets have in common.
// A hash's members are its fields, a set's values are empty, and a sorted set's are its scores.
//
// Each member is an element whose name is four bytes of its hash, and then the member. Those bytes are the cursor of a
// scan, which must be a number. Their first bit is always set, which leaves the lower names to a sorted set's order, and to a hash's deadlines.
type dictionary struct{ collection }

const (
	cursorBytes = 4
	firstCursor = 1 << 31
)

func (c *Call) dictionary(key []byte, kind kv.Type) dictionary {
	return dictionary{c.collection(key, kind)}
}

// nameOf returns the name of a member's element, which is valid until the next name is made.
func (d dictionary) nameOf(member []byte) []byte {
	last := &d.c.named
	if last.bytes == cursorBytes+len(member) && string(last.room[cursorBytes:last.bytes]) == string(member) {
		return last.room[:last.bytes]
	}
	name := append(binary.BigEndian.AppendUint32(last.room[:0], cursorOf(member)), member...)
	if last.bytes = 0; len(name) <= len(last.room) {
		last.bytes = len(name)
	}
	return name
}

// A lastName keeps the latest name of a member, if that fits. A write needs it at least twice, and would hash the member each time.
type lastName struct {
	room  [64]byte
	bytes int
}

// To forge one member with a given cursor takes some 2³¹ tries.
func cursorOf(member []byte) uint32 { return uint32(siphash.Hash(0, 0, member)) | firstCursor }

// MemberIn returns the field or member for which an element is named, unless the name is of another kind.
func MemberIn(name []byte) (member []byte, ok bool) {
	if len(name) < cursorBytes || binary.BigEndian.Uint32(name) != cursorOf(name[cursorBytes:]) {
		return nil, false
	}
	return name[cursorBytes:], true
}

// members returns the ranks of the members' elements. Some of them may have lapsed.
func (d dictionary) members() span {
	n := d.elements()
	if d.kind == kv.SortedSet {
		return span{n / 2, n}
	}
	if d.timed && n > 0 {
		return span{d.fields().First(), n}
	}
	return span{0, n}
}

func (d dictionary) len() int {
	if d.timed && !d.c.failed() {
		return d.fields().Len()
	}
	return d.members().len()
}

func (d dictionary) lookup(member []byte) (value []byte, present bool) {
	name := d.nameOf(member)
	if value, present = d.get(name); present && d.timed && d.hasLapsed(name) {
		return nil, false
	}
	return value, present
}

func (d dictionary) has(member []byte) bool {
	_, present := d.lookup(member)
	return present
}

// store gives a member a value, and takes away its expiry.
func (d dictionary) store(member, value []byte) (added bool) {
	old, present := d.lookup(member)
	if d.replace(member, old, present, value); present && d.timed {
		d.setExpiry(d.nameOf(member), kv.Never)
	}
	return !present
}

// insert is store for a member that is known to be absent.
func (d dictionary) insert(member, value []byte) { d.replace(member, nil, false, value) }

// replace is store for a caller that has just looked the member up. One that is present keeps its expiry.
func (d dictionary) replace(member, old []byte, present bool, value []byte) {
	if present && string(old) == string(value) {
		if d.kind == kv.Hash { // As in Redis, this is a write to a hash, which breaks a watch, and is none to a set.
			d.c.WithoutGrowth(func() { d.put(d.nameOf(member), value) })
		}
		return
	}
	if d.put(d.nameOf(member), value); !present && d.timed { // It may have lapsed, and still be stored.
		d.setExpiry(d.nameOf(member), kv.Never)
	}
	if d.kind == kv.SortedSet {
		if present {
			d.dropOneOfSeveral(d.c.placeOf(old, member))
		}
		d.put(d.c.placeOf(value, member), nil)
	}
}

func (d dictionary) remove(member []byte) bool {
	value, present := d.lookup(member)
	if present {
		d.discard(member, value)
	}
	return present
}

// discard is remove for a member that is known to have the given value.
func (d dictionary) discard(member, value []byte) {
	if d.kind == kv.SortedSet {
		d.dropOneOfSeveral(d.c.placeOf(value, member))
	} else if d.timed && !d.c.failed() {
		if !d.fields().Exceeds(1) {
			d.c.Delete(d.key)
			return
		}
		d.setExpiry(d.nameOf(member), kv.Never)
	}
	d.drop(d.nameOf(member))
}

// all yields every member and its value, in the order of their hashes.
func (d dictionary) all() pairs {
	return func(yield func(member, value []byte) bool) {
		if d.isMostlyLapsed() {
			for _, f := range d.survivors() {
				if !d.c.spend(1, len(f.Name)+len(f.Value)) || !yield(f.Name[cursorBytes:], f.Value) {
					break
				}
			}
			return
		}
		members, lapsed := d.members(), d.lapsedRanks()
		rank := members.from
		for name, value := range d.walk(members, kv.Ascending) {
			if len(lapsed) > 0 && lapsed[0] == rank {
				lapsed = lapsed[1:]
			} else if !yield(name[cursorBytes:], value) {
				return
			}
			rank++
		}
	}
}

// showValue replies with a member's value, or a null if it is not present.
func (d dictionary) showValue(value []byte, present bool) {
	switch {
	case !present:
		d.c.Reply.Null()
	case d.kind == kv.SortedSet:
		d.c.spend(scoreSteps, 0)
		d.c.Reply.Float(decodeScore(value))
	default:
		d.c.Reply.Bulk(value)
	}
}

// A layout is a way to put members and their values in an array.
type layout uint8

const (
	membersOnly layout = iota
	alternating        // Each member is followed by its value.
	nested             // Each member is in an array with its value.
)

// layoutFor returns the layout of the commands that have an option such as WITHSCORES.
func (c *Call) layoutFor(withValues bool) layout {
	switch {
	case !withValues:
		return membersOnly
	case c.Reply.RESP3:
		return nested
	}
	return alternating
}

// show replies with an array of n members.
func (d dictionary) show(n int, members pairs, how layout) {
	if how == alternating {
		n *= 2
	}
	d.c.Reply.Array(n)
	for member, value := range members {
		if how == nested {
			d.c.Reply.Array(2)
		}
		d.c.Reply.Bulk(member)
		if how != membersOnly {
			d.showValue(value, true)
		}
	}
}

// The rest are the commands that are the same for each of the three types. So are those of scan.go and random.go.

func countMembers(kind kv.Type) function {
	return func(c *Call, args [][]byte) error {
		c.Reply.Count(c.dictionary(args[1], kind).len())
		return nil
	}
}

func hasMember(kind kv.Type) function {
	return func(c *Call, args [][]byte) error {
		c.Reply.Flag(c.dictionary(args[1], kind).has(args[2]))
		return nil
	}
}

func getValue(kind kv.Type) function {
	return func(c *Call, args [][]byte) error {
		d := c.dictionary(args[1], kind)
		d.showValue(d.lookup(args[2]))
		return nil
	}
}

func getValues(kind kv.Type) function {
	return func(c *Call, args [][]byte) error {
		d := c.dictionary(args[1], kind)
		c.Reply.Array(len(args[2:]))
		for _, member := range args[2:] {
			d.showValue(d.lookup(member))
		}
		return nil
	}
}

func removeMembers(kind kv.Type) function {
	return func(c *Call, args [][]byte) error {
		c.Reply.Count(countIf(args[2:], c.dictionary(args[1], kind).remove))
		return nil
	}
}

// countIf calls f on every argument, and returns how often it reported true.
func countIf(args [][]byte, f func([]byte) bool) (n int) {
	for _, arg := range args {
		if f(arg) {
			n++
		}
	}
	return n
}
