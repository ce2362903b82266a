package sim

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
)

// Some runs check the order of feeds as a user would. A traveller adds one to a counter in every roaming slot, by one write.
// Watchers learn of a count in every way that they can, and then write it to another key of some slot as a "sale".
// No feed may show a sale before the count that its watcher had seen.

func orderKey(tag int, name string) string { return key(tag, "order:"+name) }
func orderFeed(tag int) string             { return key(tag, "orderfeed") }

// probe sends a batch to the group that has its slot, and goes on with the reply if that is no error. It is no part of the history.
func (s *simulation) probe(batch command.Batch, then func(*group.Request)) {
	g := s.plan.GroupOf(batch.Slot)
	leader, _ := s.leader(int(g))
	if leader == nil {
		return
	}
	req, p := &group.Request{Group: g, Batch: batch}, leader.process
	req.Caller = answered(func() {
		if req.Outcome == group.Done && req.Reply.Err == command.OK {
			s.after(0, func() { then(req) })
		}
	})
	p.input(func() { p.engine.Submit(req) })
}

// watchFeedOrder needs the slots to be roaming.
func (s *simulation) watchFeedOrder(gap time.Duration) {
	sell := func(count string) {
		if _, err := strconv.Atoi(count); err == nil {
			s.probe(command.New("set", orderKey(oneOf(s.dice, roamingTags...), "sale"), count), func(*group.Request) {})
		}
	}
	undeclared := slices.Clone(roamingTags)
	s.every(gap, func() {
		if s.lulled {
			return
		}
		if len(undeclared) > 0 {
			tag := undeclared[0]
			s.probe(command.New("feed", orderFeed(tag), "prefix", orderKey(tag, "")), func(*group.Request) {
				undeclared = slices.DeleteFunc(undeclared, func(other int) bool { return other == tag })
			})
			return
		}
		var steps []command.Batch
		for _, i := range s.rand.Perm(len(roamingTags)) {
			steps = append(steps, command.New("incr", orderKey(roamingTags[i], "count")))
		}
		s.probe(command.NewTransaction(steps...), func(req *group.Request) { sell(leavesOf(&req.Reply)[0].Text) })
		tag := oneOf(s.dice, roamingTags...)
		s.probe(command.New("xread", "block", "200", "streams", orderFeed(tag), "$"), func(req *group.Request) {
			for _, e := range orderEntries(&req.Reply) {
				sell(strconv.Itoa(e.value))
			}
		})
		s.after(s.upTo(8*(s.hop+s.sync)), func() {
			s.probe(command.New("get", orderKey(tag, "count")), func(req *group.Request) { sell(leavesOf(&req.Reply)[0].Text) })
		})
	})
}

type orderEntry struct {
	key   string
	value int
}

func orderEntries(r *command.Reply) (entries []orderEntry) {
	items := leavesOf(r)
	for i, item := range items {
		if item.Text == "key" {
			value, _ := strconv.Atoi(items[i+3].Text) // Only numbers are written.
			entries = append(entries, orderEntry{items[i+1].Text, value})
		}
	}
	return entries
}

// auditFeedOrder is for a healed cluster with no load. Every count is in every feed, so their entries count up by one.
func (s *simulation) auditFeedOrder() {
	for _, tag := range roamingTags {
		var entries []orderEntry
		read := false
		if !s.within(20*sec, 200*ms, func() bool {
			s.probe(command.New("xrange", orderFeed(tag), "-", "+"), func(req *group.Request) { entries, read = orderEntries(&req.Reply), true })
			return read
		}) {
			s.violated("a feed went wrong: %s cannot be read", orderFeed(tag))
		}
		count := 0
		for _, e := range entries {
			what := fmt.Sprintf("%s has %+v after the count %d", orderFeed(tag), e, count)
			switch isCount := e.key == orderKey(tag, "count"); {
			case isCount && e.value != count+1:
				s.violated("a feed went wrong: %s", what)
			case isCount:
				count++
			case e.value > count:
				s.violated("a feed is out of order: %s", what)
			default:
				s.marks["sale found after its cause"]++
			}
		}
	}
}
