package command

import (
	"bytes"
	"iter"
	"math"
	"slices"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// SORT orders the items of a list, a set or a sorted set, and may look up other keys of the slot for each.
func init() {
	register(
		Row{Name: "sort", Arity: -2, Flags: Write, Keys: oneKey, FindKeys: sortKeys, Run: sortItems(Write)},
		Row{Name: "sort_ro", Arity: -2, Flags: Read, Keys: oneKey, Run: sortItems(Read)},
	)
}

type sortOptions struct {
	direction   kv.Direction
	alpha       bool
	unsorted    bool // BY named no key.
	skip, count int
	by          []byte
	gets        [][]byte
	target      []byte
	stores      bool
}

// sortKeys finds the key after STORE. It passes over patterns, which may be any word.
func sortKeys(keys, args [][]byte) [][]byte {
	keys = append(keys, args[1])
	for o := options(args[2:]); len(o) > 0; o.next() {
		if !o.take("by", 1) && !o.take("get", 1) && o.take("store", 1) {
			keys = append(keys, o[0])
		}
	}
	return keys
}

// itself is the pattern that stands for the item.
var itself = []byte("#")

func followsPatterns(r *Row) bool { return r.Name == "sort" || r.Name == "sort_ro" }

func (c *Call) parseSort(key []byte, o options, may Flags) sortOptions {
	s := sortOptions{direction: kv.Ascending, count: -1, by: itself}
	for len(o) > 0 && !c.failed() {
		switch {
		case o.take("asc", 0):
			s.direction = kv.Ascending
		case o.take("desc", 0):
			s.direction = kv.Descending
		case o.take("alpha", 0):
			s.alpha = true
		case o.take("limit", 2):
			s.skip, s.count = max(c.integer(o.next()), 0), c.integer(o.next())
		case may == Write && o.take("store", 1):
			s.target, s.stores = o.next(), true
		case o.take("by", 1):
			s.by = o.next()
			if bytes.ContainsRune(s.by, '*') {
				c.requireAllKeys("BY")
				c.requireOwnSlot("BY", key, s.by)
			} else {
				s.unsorted = true
			}
		case o.take("get", 1):
			c.requireAllKeys("GET")
			c.requireOwnSlot("GET", key, o[0])
			s.gets = append(s.gets, o.next())
		default:
			c.fail(ErrSyntax)
		}
	}
	if s.count < 0 {
		s.count = math.MaxInt
	}
	if s.gets == nil {
		s.gets = [][]byte{itself}
	}
	return s
}

// requireOwnSlot fails the command unless the pattern has the key's tag before the place of the item.
func (c *Call) requireOwnSlot(option Failure, key, pattern []byte) {
	fixed, _, _ := bytes.Cut(pattern, []byte("*"))
	_, afterBrace, _ := bytes.Cut(fixed, []byte("{"))
	tagged := bytes.IndexByte(afterBrace, '}') > 0
	c.require(bytes.Equal(pattern, itself) || c.Batch.Database() != 0 || tagged && placement.Slot(fixed) == placement.Slot(key),
		"ERR "+option+" option of SORT denied in Cluster mode when keys formed by the pattern may be in different slots.")
}

// follow puts an item in place of a pattern's star, and returns the string of that name, or with "->" the hash's field.
func (c *Call) follow(pattern, item []byte) (value []byte, present bool) {
	if bytes.Equal(pattern, itself) {
		return item, c.spend(1, len(item))
	}
	before, after, starred := bytes.Cut(pattern, []byte("*"))
	if !c.spend(lookupSteps, 2*(len(pattern)+len(item))) || !starred {
		return nil, false
	}
	rest, field, _ := bytes.Cut(after, []byte("->"))
	if len(field) == 0 {
		v, _, present := c.Get(c.keyFrom(before, item, after))
		return v.Bytes(), present && v.Type == kv.String
	}
	key := c.keyFrom(before, item, rest)
	if v, _, _ := c.Get(key); v.Type != kv.Hash {
		return nil, false
	}
	return c.hash(key).lookup(field)
}

// keyFrom returns a key that a pattern makes. The batch may have yet to borrow it.
func (c *Call) keyFrom(before, item, after []byte) []byte {
	key := slices.Concat(before, item, after)
	if c.Batch.Spans() {
		c.noteStrays([][]byte{key})
	}
	return key
}

func sortItems(may Flags) function {
	return func(c *Call, args [][]byte) error {
		o := c.parseSort(args[1], args[2:], may)
		items := c.sorted(args[1], o)
		if o.stores {
			c.storeSorted(items, o)
			return nil
		}
		c.Reply.Array(len(items) * len(o.gets))
		for value, present := range c.followAll(items, o.gets) {
			c.Reply.Value(kv.Value{Small: value}, present)
		}
		return nil
	}
}

// followAll yields what each of the patterns names for each of the items.
func (c *Call) followAll(items []sortItem, patterns [][]byte) iter.Seq2[[]byte, bool] {
	return func(yield func(value []byte, present bool) bool) {
		for _, item := range items {
			for _, pattern := range patterns {
				if c.failed() || !yield(c.follow(pattern, item.member)) {
					return
				}
			}
		}
	}
}

// storeSorted reads all the values before it replaces the target, since a pattern may name that.
func (c *Call) storeSorted(items []sortItem, o sortOptions) {
	var values []scored
	for value := range c.followAll(items, o.gets) {
		values = c.keep(values, value, 0)
	}
	c.Delete(o.target)
	target := c.list(o.target)
	for _, value := range values {
		target.push(right, value.member)
	}
	c.Reply.Count(len(values))
}

// A sortItem is an item with what it is sorted by: a number, or with ALPHA a text. The score is then -1 if that is absent.
type sortItem struct {
	scored
	text []byte
}

// sorted returns the items that the options ask for, in order.
func (c *Call) sorted(key []byte, o sortOptions) (items []sortItem) {
	v, _, present := c.Get(key)
	c.require(!present || v.Type == kv.List || v.Type == kv.Set || v.Type == kv.SortedSet, ErrWrongType)
	if o.unsorted && v.Type == kv.Set && o.stores { // Redis stores these in an order that can be relied on.
		o.unsorted, o.alpha, o.by = false, true, itself
	}
	x := collection{c: c, key: key, kind: v.Type}
	if o.unsorted {
		return x.sortItems(o.skip, o.count, o.direction)
	}
	items = x.sortItems(0, math.MaxInt, kv.Ascending)
	for i := range items {
		if !c.weighItem(&items[i], o) {
			return nil
		}
	}
	slices.SortFunc(items, func(a, b sortItem) int { return a.compare(b) * int(o.direction) })
	s := span{0, len(items)}.part(o.skip, o.count, kv.Ascending)
	return items[s.from:s.to]
}

func (s sortItem) compare(other sortItem) int {
	if order := bytes.Compare(s.text, other.text); order != 0 {
		return order
	}
	return s.scored.compare(other.scored)
}

// sortItems returns part of a list, a set or a sorted set, in its own order.
func (x collection) sortItems(skip, count int, direction kv.Direction) (items []sortItem) {
	all := span{0, dictionary{x}.len()}
	for name, item := range x.walk(all.part(skip, count, direction), direction) {
		switch x.kind {
		case kv.Set:
			item = name[cursorBytes:]
		case kv.SortedSet:
			item, _ = splitPlace(name)
		}
		x.c.spend(2*keepSteps, 0)
		items = append(items, sortItem{scored: scored{member: item}})
	}
	return items
}

// weighItem fills in what an item is sorted by, and reports whether the command may go on.
func (c *Call) weighItem(item *sortItem, o sortOptions) bool {
	value, present := c.follow(o.by, item.member)
	c.spendOnSorting(value)
	switch {
	case o.alpha && present:
		item.text = value
	case o.alpha:
		item.score = -1
	case present:
		item.score = c.float(bytes.TrimLeft(value, " \t\r\n"), "ERR One or more scores can't be converted into double")
	}
	return !c.failed()
}
