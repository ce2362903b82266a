package main

import (
	"cmp"
	"fmt"
	"log"
	"slices"
	"sync"
	"time"
)

// A queue is a list, or a stream with one consumer group, and the record of its producers and its blocking consumers.
type queue struct {
	key    string
	stream bool

	mu           sync.Mutex
	pushes, pops []*request
	read         []string // by XREAD: the id, field and value of each entry
}

const blockFor = 300 * time.Millisecond

func (q *queue) push(c *caller, id string) {
	args := []string{"RPUSH", q.key, id}
	if q.stream {
		args = []string{"XADD", q.key, "*", "job", id}
	}
	q.keep(&q.pushes, c.send(id, c.once(q.key, args...)))
}

func (q *queue) pop(c *caller) {
	args := []string{"BLPOP", q.key, fmt.Sprint(blockFor.Seconds())}
	if q.stream {
		args = []string{"XREADGROUP", "GROUP", "all", "one", "COUNT", "1", "BLOCK", fmt.Sprint(blockFor.Milliseconds()), "STREAMS", q.key, ">"}
	}
	q.keep(&q.pops, c.send("", c.once(q.key, args...)))
}

func (q *queue) keep(record *[]*request, r *request) {
	q.mu.Lock()
	defer q.mu.Unlock()
	*record = append(*record, r)
}

// follow reads on from the last id that it saw. A stream has one follower.
func (q *queue) follow(c *caller) {
	last := "0"
	if len(q.read) > 0 {
		last = q.read[len(q.read)-3]
	}
	q.read = append(q.read, words(c.send("", []string{"XREAD", "BLOCK", "2000", "STREAMS", q.key, last}).reply)...)
	q.read = slices.DeleteFunc(q.read, func(word string) bool { return word == q.key })
}

// left returns the items that no consumer has been given. For a stream, it also judges the entries and their follower.
func (q *queue) left(c *cluster) (items []string) {
	if !q.stream {
		return words(c.insist(q.key, "LRANGE", q.key, "0", "-1"))
	}
	all := words(c.insist(q.key, "XRANGE", q.key, "-", "+"))
	followed.ops.Add(int64(len(q.read) / 3))
	if len(q.read) > len(all) || !slices.Equal(q.read, all[:len(q.read)]) {
		followed.breach("%s: its follower saw other entries than it has", q.key)
	}
	for entry := range slices.Chunk(all, 3) {
		items = append(items, entry[2])
	}
	places(queued, items, q.pushes)
	pending := c.insist(q.key, "XPENDING", q.key, "all").([]any)[0].(int64) // nobody acknowledges
	return items[pending:]
}

func (q *queue) judge(c *cluster) {
	taker, doubts := map[string]*request{}, 0
	take := func(item string, r *request) {
		queued.expect(taker[item] == nil, "%s: %s was taken twice: %+v and %+v", q.key, item, taker[item], r)
		taker[item] = r
	}
	var nulls []*request
	for _, r := range q.pops {
		got := words(r.reply)
		switch {
		case r.ending == inDoubt:
			doubts++
		case len(got) > 0:
			take(got[len(got)-1], r)
		case r.ending == done:
			queued.expect(r.reply == nil && r.to-r.from >= int64(blockFor), "%s: %+v ended early", q.key, *r)
			nulls = append(nulls, r)
		}
	}
	for _, item := range q.left(c) {
		take(item, &request{from: never, to: never})
	}
	var taken []*request
	for _, push := range q.pushes {
		if taker[push.id] != nil {
			queued.expect(push.ending != notDone, "%s: %+v was refused, and ran", q.key, *push)
			taken = append(taken, push)
		} else if push.ending == done {
			doubts--
			queued.expect(doubts >= 0, "%s: %s is gone, and no pop is in doubt that could have it", q.key, push.id)
		}
	}
	queued.expect(len(taken) == len(taker), "%s has items that nobody pushed", q.key)
	givenBack := q.judgeOrder(taken, taker, nulls)
	queued.expect(givenBack == 0 || givenBack <= doubts, "%s: %d items came back, and only %d pops could have had them", q.key, givenBack, doubts)
}

// judgeOrder requires that while an item was certainly in the queue, nobody got a null or a later item.
// The one excuse is that a pop had it, and gave it back. It returns how many items needed that excuse.
func (q *queue) judgeOrder(pushes []*request, taker map[string]*request, nulls []*request) (givenBack int) {
	// These are the pops that give back what they cannot deliver. Each takes one item.
	mayGiveBack := slices.DeleteFunc(slices.Clone(q.pops), func(r *request) bool { return r.ending != inDoubt || r.commands[0][0] != "BLPOP" })
	for _, push := range pushes {
		if push.ending != done {
			continue
		}
		until, missedBy := taker[push.id].from, []*request(nil)
		for _, null := range nulls {
			if push.to < null.from && null.to < until {
				missedBy = append(missedBy, null)
			}
		}
		for _, later := range pushes {
			if push.to < later.from && taker[later.id].to < until {
				missedBy = append(missedBy, taker[later.id])
			}
		}
		if missedBy == nil {
			continue
		}
		first := slices.MinFunc(missedBy, func(a, b *request) int { return cmp.Compare(a.to, b.to) })
		holder := slices.IndexFunc(mayGiveBack, func(r *request) bool { return r.from < first.to && push.from < r.to+int64(settleWithin) })
		if holder < 0 {
			queued.breach("%s: %+v missed %s", q.key, *first, push.id)
			continue
		}
		log.Printf("%s: %+v gave back %s, which was pushed at %d", q.key, *mayGiveBack[holder], push.id, push.from)
		mayGiveBack, givenBack = slices.Delete(mayGiveBack, holder, holder+1), givenBack+1
	}
	return givenBack
}

// settleWithin is for how long after its caller's doubt a pop might still take an item. It is the time in which a majority serves again.
const settleWithin = 5 * time.Second
