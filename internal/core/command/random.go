package command

import (
	"math"
	"math/bits"
	"sort"

	"github.com/dchest/siphash"

	"github.com/harrowgate/tappet/internal/core/kv"
)

// Whether a run stands may depend on what it has drawn, as when that leads to a key of another group. If the next run drew anew, such a
// choice would have to win twice. So a batch keeps one seed for all its runs, and each of its commands draws a series of its own from that.

// chance is what a runner keeps for drawing.
type chance struct {
	seeds   uint64 // It has made so many.
	command int32  // This is the place of the running one in its batch.
	draws   uint32 // That has drawn so many numbers.
}

// draw returns random bits. They come from the leader's time, so a simulation can be replayed. They are no secret.
func (c *Call) draw() uint64 {
	b := c.Batch
	if b.seed == 0 {
		c.seeds++
		b.seed = siphash.Hash(c.watched.leadership+c.seeds, uint64(c.logTime)+uint64(c.micros), nil) | 1
	}
	c.draws++
	return siphash.Hash(b.seed, uint64(b.firstCommand+c.command)<<32|uint64(c.draws), nil)
}

// random returns a number below n. It scales the bits, so that a later run tends to pick the same member of a collection that has changed a little.
func (c *Call) random(n int) int {
	index, _ := bits.Mul64(c.draw(), uint64(n))
	return int(index)
}

// Random returns bits from which a script can begin a series of its own.
func (e *Eval) Random() uint64 { return e.call.draw() }

// randomMembers is HRANDFIELD, SRANDMEMBER and ZRANDMEMBER, given the option that asks for values if the type has any.
func randomMembers(kind kv.Type, valuesOption string) function {
	return func(c *Call, args [][]byte) error {
		if len(args) == 2 {
			c.dictionary(args[1], kind).showRandom()
			return nil
		}
		c.require(valuesOption != "" || len(args) == 3, ErrSyntax)
		count, repeats := c.signedCount(args[2])
		o := options(args[3:])
		withValues := o.take(valuesOption, 0)
		c.require(len(o) == 0, ErrSyntax)
		c.require(!withValues || count <= math.MaxInt/2, "ERR value is out of range")
		d := c.dictionary(args[1], kind)
		if repeats && !d.empty() {
			d.show(count, d.draw(count), c.layoutFor(withValues))
		} else {
			d.show(min(count, d.len()), d.sample(count), c.layoutFor(withValues))
		}
		return nil
	}
}

// showRandom replies with one member and returns it, or replies with a null.
func (d dictionary) showRandom() (member []byte, found bool) {
	for member := range d.draw(1) {
		d.c.Reply.Bulk(member)
		return member, true
	}
	d.c.Reply.Null()
	return nil, false
}

// draw yields so many random members, which may repeat.
func (d dictionary) draw(count int) pairs {
	return d.pick(count, func(_, n int) int { return d.c.random(n) })
}

// sample yields so many different members, or all if there are no more than that.
func (d dictionary) sample(count int) pairs {
	if count >= d.len() {
		return d.all()
	}
	// This is a Fisher-Yates shuffle of the indexes, which stores only how far each differs from its place.
	shifts := map[int]int{}
	return d.pick(count, func(i, n int) int {
		j := i + d.c.random(n-i)
		index := j + shifts[j]
		shifts[j] = i + shifts[i] - j
		return index
	})
}

// pick yields so many members. For the i'th, choose returns an index below n, the number of members.
func (d dictionary) pick(count int, choose func(i, n int) int) pairs {
	return func(yield func(member, value []byte) bool) {
		if d.isMostlyLapsed() {
			for i, live := 0, d.survivors(); i < count && len(live) > 0 && !d.c.failed(); i++ {
				if f := live[choose(i, len(live))]; !d.c.spend(lookupSteps, len(f.Name)+len(f.Value)) || !yield(f.Name[cursorBytes:], f.Value) {
					break
				}
			}
			return
		}
		members, lapsed := d.members(), d.lapsedRanks()
		for i, n := 0, members.len()-len(lapsed); i < count && n > 0; i++ {
			rank := members.from + choose(i, n)
			passed := sort.Search(len(lapsed), func(j int) bool { return lapsed[j]-j > rank })
			name, value := d.at(rank + passed)
			if name == nil || !yield(name[cursorBytes:], value) {
				return
			}
		}
	}
}
