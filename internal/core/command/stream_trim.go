package command

import (
	"cmp"
	"math"

	"github.com/harrowgate/tappet/internal/core/kv"
)

// These commands remove entries from streams.
func init() {
	register(
		Row{Name: "xtrim", Arity: -4, Flags: Write, Keys: oneKey, Run: xtrim},
		Row{Name: "xdel", Arity: -3, Flags: Write, Keys: oneKey, Run: xdel},
		Row{Name: "xdelex", Arity: -5, Flags: Write, Keys: oneKey, Run: xdelex},
		Row{Name: "xackdel", Arity: -6, Flags: Write, Keys: oneKey, Run: xackdel},
	)
}

// A referencePolicy says how the removal of an entry deals with consumer groups. The zero value is like keepReferences.
type referencePolicy uint8

const (
	keepReferences   referencePolicy = iota + 1 // It stays pending.
	dropReferences                              // It is acknowledged in every group.
	onlyAcknowledged                            // It is not removed until every group has read and acknowledged it.
)

// take passes over the next argument if it names a policy, and none has been named yet.
func (p *referencePolicy) take(o *options) bool {
	for i, word := range [...]string{"keepref", "delref", "acked"} {
		if *p == 0 && o.take(word, 0) {
			*p = keepReferences + referencePolicy(i)
			return true
		}
	}
	return false
}

// release applies a policy to an entry, and reports whether that may be removed.
func (s stream) release(id entryID, p referencePolicy) bool {
	if p <= keepReferences {
		return true
	}
	for g := range s.groups() {
		if p == dropReferences {
			g.acknowledge(id)
		} else if _, pending := g.delivery(id); pending || g.last.before(id) {
			return false
		}
	}
	return true
}

// A trimming has the options that XADD and XTRIM share.
type trimming struct {
	byLength, byID bool
	length         int
	minID          entryID
	roughly        bool
	limited        bool
	limit          int
	policy         referencePolicy
}

// With "~", Redis removes only whole blocks of entries, and by default at most a hundred of those.
const blockEntries, roughLimit = 100, 100 * blockEntries

// take parses the next option, and reports false if there is none.
func (t *trimming) take(c *Call, o *options) bool {
	switch {
	case o.take("maxlen", 1):
		t.length = c.integer(t.threshold(c, o))
		t.byLength = true
		c.require(t.length >= 0, "ERR The MAXLEN argument must be >= 0.")
	case o.take("minid", 1):
		t.minID = c.entryID(t.threshold(c, o))
		t.byID = true
	case o.take("limit", 1):
		t.limit, t.limited = c.integer(o.next()), true
		c.require(t.limit >= 0, "ERR The LIMIT argument must be >= 0.")
	default:
		return t.policy.take(o)
	}
	return true
}

func (t *trimming) trims() bool { return t.byLength || t.byID }

func (t *trimming) threshold(c *Call, o *options) []byte {
	c.require(!t.trims(), ErrSyntax+", MAXLEN and MINID options at the same time are not compatible")
	t.roughly = !o.take("=", 1) && o.take("~", 1)
	return o.next()
}

func (t *trimming) check(c *Call) {
	c.require(t.limit == 0 || t.trims(), ErrSyntax+", LIMIT cannot be used without specifying a trimming strategy")
	c.require(!t.limited || t.roughly, ErrSyntax+", LIMIT cannot be used without the special ~ option")
	if t.roughly && !t.limited {
		t.limit = roughLimit
	}
}

// trim returns how many entries it has removed.
func (s stream) trim(t trimming) int {
	if !t.trims() || s.c.failed() {
		return 0
	}
	all := s.entries()
	candidates, n := all, max(0, all.len()-t.length)
	if t.byID {
		candidates.to = max(all.from, s.rank(s.nameOf(allEntries, t.minID)))
		n = candidates.len()
	}
	n = min(n, cmp.Or(t.limit, math.MaxInt))
	if t.roughly && n < all.len() && t.policy <= keepReferences {
		n = s.wholeBlocks(n, all.len())
	}
	if n == 0 {
		return 0
	}
	return s.removing(func(*streamHeader) { s.dropOldest(n, candidates, t) })
}

// wholeBlocks returns how many of the n oldest entries are in blocks that end among them. A short stream is one block.
func (s stream) wholeBlocks(n, length int) int {
	if length <= blockEntries {
		return 0
	}
	return max(0, n-(n+int(s.header().removed%blockEntries))%blockEntries)
}

func (s stream) dropOldest(n int, candidates span, t trimming) {
	if t.policy <= keepReferences {
		s.dropSpans(candidates.part(0, n, kv.Ascending))
		return
	}
	if t.policy == onlyAcknowledged {
		for g := range s.groups() {
			candidates.to = max(candidates.from, min(candidates.to, s.after(allEntries, g.last).from))
		}
	}
	for name := range s.walk(candidates, kv.Ascending) {
		if t.roughly && s.c.allSteps() > stepsMax/2 { // The rest is for the commands that follow.
			return
		}
		if s.release(idAtEnd(name), t.policy) {
			s.drop(name)
			n--
		}
		if n == 0 {
			return
		}
	}
}

func xtrim(c *Call, args [][]byte) error {
	var t trimming
	o := options(args[2:])
	for t.take(c, &o) {
	}
	c.require(len(o) == 0, ErrSyntax)
	c.require(t.trims() || t.limit != 0, ErrSyntax+", XTRIM must be called with a trimming strategy")
	t.check(c)
	c.Reply.Count(c.stream(args[1]).trim(t))
	return nil
}

// delete is for use within removing. It reports whether the entry was there.
func (s stream) delete(id entryID, h *streamHeader) bool {
	_, present := s.entry(id)
	if present {
		s.drop(s.nameOf(allEntries, id))
		h.lastDeleted = later(h.lastDeleted, id)
	}
	return present
}

func xdel(c *Call, args [][]byte) error {
	s := c.stream(args[1])
	if !s.exists() {
		c.Reply.Count(0)
		return nil
	}
	c.Reply.Count(s.removing(func(h *streamHeader) {
		for _, arg := range args[2:] {
			s.delete(c.entryID(arg), h)
		}
	}))
	return nil
}

// XDELEX and XACKDEL reply with one of these for each id.
const entryNotFound, entryDeleted, entryStillNeeded = -1, 1, 2

func xdelex(c *Call, args [][]byte) error {
	s := c.stream(args[1])
	s.deleteEach(args[2:], s.exists(), func(id entryID, p referencePolicy, h *streamHeader) int {
		switch {
		case !s.release(id, p):
			return entryStillNeeded
		case s.delete(id, h):
			return entryDeleted
		}
		return entryNotFound
	})
	return nil
}

func xackdel(c *Call, args [][]byte) error {
	s := c.stream(args[1])
	g, present := s.group(args[2])
	s.deleteEach(args[3:], present, func(id entryID, p referencePolicy, h *streamHeader) int {
		switch {
		case !g.acknowledge(id):
			return entryNotFound
		case !s.release(id, p):
			return entryStillNeeded
		}
		s.delete(id, h)
		return entryDeleted
	})
	return nil
}

// deleteEach parses a policy and some ids, and replies with what the function returns for each.
// If the stream or the group is not present, no entry is found.
func (s stream) deleteEach(o options, present bool, deleteOne func(entryID, referencePolicy, *streamHeader) int) {
	var p referencePolicy
	var ids [][]byte
	c := s.c
	for len(o) > 0 && !c.failed() {
		if o.take("ids", 1) {
			n := c.atLeast(1, o.next(), "ERR Number of IDs must be a positive integer")
			c.require(n <= len(o), "ERR The `numids` parameter must match the number of arguments")
			ids, o = o[:min(n, len(o))], o[min(n, len(o)):]
		} else {
			c.require(p.take(&o), ErrSyntax)
		}
	}
	c.require(ids != nil, "ERR IDS option is required")
	c.Reply.Array(len(ids))
	s.removing(func(h *streamHeader) {
		for _, arg := range ids {
			if present {
				c.Reply.Count(deleteOne(c.entryID(arg), p, h))
			} else {
				c.Reply.Count(entryNotFound)
			}
		}
	})
}
