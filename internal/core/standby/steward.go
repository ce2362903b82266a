package standby

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/cluster/controller"
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/reply"
)

const (
	// YieldMax is how long a primary stays stopped for a switch before it calls that off.
	YieldMax = 3 * time.Second
	// promotionEras is more than a primary could add, by dropping its standby and switching with others, before that standby is promoted unawares (S7).
	promotionEras = 1000
	// roundRest is how often a standby's steward polls while it awaits a cut.
	roundRest = 25 * time.Millisecond
	// recordKey is where a standby's group 0 keeps its record.
	recordKey = "standby"
)

// A record is the cut up to which a standby's mirrors may apply. It changes only by compare-and-set, so two stewards make one line of them.
type record struct {
	Turn    uint64 `json:"turn"`
	Lineage uint64 `json:"own_lineage,omitempty"` // This is the standby's, and the Cut has the primary's.
	Cut
	// Whole says that every mirror has the cut (S2). Until one is, there is nothing to protect, and a record only lets the inboxes drain.
	Whole bool `json:"whole,omitempty"`
	// Last says that a promotion has begun, and no other cut will follow.
	Last bool `json:"last,omitempty"`
}

// A steward is a node's work while it leads group 0 in one turn of the site. All that matters is in that group, so a successor carries on.
type steward struct {
	*Node
	turn    uint64
	beganAt time.Duration

	record     record
	stored     []byte
	recordedAt time.Duration // No later cut had been committed by then.

	pending []*Cut // These are later than the record's, in order.
	askAt   time.Duration
	asked   rota
	leaders Sources
	reports map[placement.GroupID]MirrorReport
	trouble error // This is why the primary last gave no cut.
}

func (n *Node) steer() {
	var s *steward
	for rest := time.Duration(0); n.host.Sleep(rest); {
		v := n.host.View()
		site := v.Map.Site
		if rest = idleRest; site.Turn == 0 || v.Leaders[placement.Meta] != v.Self {
			s = nil
			continue
		}
		if s == nil || s.turn != site.Turn {
			s = &steward{Node: n, turn: site.Turn, beganAt: n.host.Now(), askAt: n.host.Now(), reports: map[placement.GroupID]MirrorReport{}}
		}
		if site.Role != placement.Standby {
			s.watch(site)
		} else if s.follow(v) == nil {
			rest = roundRest
		}
	}
}

// watch keeps in touch with the other sites, so that whichever has been replaced learns of it. It also calls off a switch that takes too long.
func (s *steward) watch(site placement.Site) {
	now := s.host.Now()
	if site.Role == placement.Yielding && now-s.beganAt >= YieldMax {
		_, _ = s.change(placement.SiteChange{From: site, To: CalledOff(site)}) // The next round tries again.
	} else if now >= s.askAt {
		s.askAt = now + greetEvery
		s.host.Go(func() { s.keepInTouch(site) })
	}
}

// follow is one round of a standby's steward.
func (s *steward) follow(v *placement.View) error {
	site := v.Map.Site
	if len(s.pending) == 0 && s.host.Now() < s.askAt && site.Promotion == "" {
		return nil
	}
	if err := s.load(v.Map); err != nil {
		return err
	}
	if !s.record.Last {
		if site.Promotion == "" && s.host.Now() >= s.askAt && s.ask(site) {
			return s.open(site, site.Era+1, placement.Takeover{})
		}
		s.poll(v)
		if err := s.advance(v); err != nil {
			return err
		}
	}
	if site.Promotion != "" {
		return s.promote(site)
	}
	return s.reshape(v.Map)
}

// load reads the record. A site that has just yielded has none for its turn, and is at the cut with which it ended.
func (s *steward) load(m *placement.Map) error {
	stored, err := s.read(recordKey)
	if err != nil || s.record.Turn != 0 && slices.Equal(stored, s.stored) && s.record.Lineage == m.Site.Lineage {
		return err
	}
	var r record
	if len(stored) > 0 {
		if err := json.Unmarshal(stored, &r); err != nil {
			return err
		}
	}
	switch site := &m.Site; {
	case r.Turn > site.Turn || r.Turn == site.Turn && r.Lineage > site.Lineage:
		return errors.New("the node's map is out of date")
	case r.Turn < site.Turn:
		r = record{Turn: site.Turn, Cut: Cut{Mark: site.Cut, Shape: m.Shape(), Time: cmp.Or(site.Since, s.host.Time())}, Whole: site.Cut != 0}
	}
	if r.Lineage != m.Site.Lineage { // A recovery may have taken some mirrors back.
		r.Lineage, r.Whole, r.Last = m.Site.Lineage, false, false
	}
	s.setRecord(r, stored)
	return nil
}

var errNoLeader = errors.New("group 0 has no settled leader")

// read returns a value of group 0, or nil.
func (n *Node) read(key string) ([]byte, error) {
	req := &group.Request{Group: placement.Meta, Batch: command.New("get", key)}
	if !n.host.Submit(req) || !succeeded(req) {
		return nil, errNoLeader
	}
	return slices.Clone(req.Reply.First().Bytes), nil
}

func (s *steward) store(r record) error {
	value, err := json.Marshal(r)
	if err != nil {
		return err
	}
	req := controller.Swap([]byte(recordKey), s.stored, len(s.stored) > 0, value)
	if !s.host.Submit(req) || !succeeded(req) || req.Reply.First().Kind != reply.Status {
		return errNoLeader
	}
	s.setRecord(r, value)
	return nil
}

// ask confirms the record's cut to the primary, and asks for the next. It reports whether the primary has yielded at the record's.
func (s *steward) ask(site placement.Site) (yielded bool) {
	request := &CutRequest{Progress: s.progress()}
	if s.record.Whole {
		request.Confirmed = s.record.Mark
	}
	asked := s.host.Time()
	c := &Call{Cluster: site.Other, Addr: s.asked.next(site.Addrs), Patience: farPatience, Question: Question{Cut: request}}
	s.askAt = s.host.Now() + controller.CutEvery
	s.call(c)
	a, other := &c.Answer, c.Answer.From.Site
	if a.From.Cluster == site.Other && other.Role == placement.Standby && other.Era == site.Era+1 && other.Cut == request.Confirmed && other.Cut != 0 {
		return true
	}
	s.trouble = c.Err
	s.asked.note(c.Addr, c.Err)
	if a.Cut == nil && (c.Err == nil || other.Role == placement.Yielding) { // A handoff has spoilt the cut, or clients are waiting for a switch.
		s.askAt = s.host.Now()
	}
	if a.Sources != nil {
		s.leaders = a.Sources
	}
	if a.Cut != nil && a.Cut.Mark > s.latest().Mark {
		if s.trouble = s.host.View().Map.Shape().CanFollow(a.Cut.Shape); s.trouble == nil {
			a.Cut.Time, s.pending = asked, append(thinned(s.pending), a.Cut)
		}
	}
	s.noteAddrs(site, a.From)
	return false
}

func (s *steward) latest() *Cut {
	if len(s.pending) == 0 {
		return &s.record.Cut
	}
	return s.pending[len(s.pending)-1]
}

// poll tells each node the record's cut, and hears how far its mirrors are.
func (s *steward) poll(v *placement.View) {
	poll := Poll{Target: Target{s.turn, s.record.Mark}, Latest: s.latest().Mark, Progress: s.progress()}
	if i := slices.IndexFunc(s.pending, s.isAboveFloors); i >= 0 {
		poll.Wanted = s.pending[i].Mark
	}
	question := func(node placement.NodeID) Question {
		own := poll
		own.Sources = Sources{}
		for id, leader := range v.Leaders {
			if leader == node {
				own.Sources[placement.GroupID(id)] = s.leaders[placement.GroupID(id)]
			}
		}
		return Question{Poll: &own}
	}
	for _, a := range s.callNodes(v, question) {
		for _, r := range a.Mirrors {
			s.reports[r.Group] = r
		}
	}
}

// mirrorFor returns the duty that a group has last reported, if that is seeded from the cut's logs.
func (s *steward) mirrorFor(cut *Cut, id placement.GroupID) (_ kv.Duty, seeded bool) {
	d := s.reports[id].Duty
	return d, d.Mode == kv.Mirror && d.Turn == s.turn && d.Seeded && d.Lineage == lineageOf(s.record.Lineage, cut.Lineage)
}

func (s *steward) unseeded(cut *Cut) (count int) {
	for _, id := range cut.Shape.Listed() {
		if _, seeded := s.mirrorFor(cut, id); !seeded {
			count++
		}
	}
	return count
}

func (s *steward) isAboveFloors(cut *Cut) bool {
	return !slices.ContainsFunc(cut.Shape.Listed(), func(id placement.GroupID) bool {
		d, seeded := s.mirrorFor(cut, id)
		return !seeded || d.Floor >= cut.Mark
	})
}

func (s *steward) isWhole(cut *Cut) bool {
	return s.isAboveFloors(cut) && !slices.ContainsFunc(cut.Shape.Listed(), func(id placement.GroupID) bool { return s.reports[id].Duty.Reached < cut.Mark })
}

// hasErased reports whether the groups that have nothing in the cut are mirrors too. An old primary's may still have data of its own.
func (s *steward) hasErased(m *placement.Map, cut *Cut) bool {
	for id, g := range cut.Shape.Groups[:min(len(m.Groups), len(cut.Shape.Groups))] {
		if d := s.reports[placement.GroupID(id)].Duty; g.Founding && m.Groups[id].Founding == nil && (d.Mode != kv.Mirror || d.Turn != s.turn) {
			return false
		}
	}
	return true
}

// advance commits the latest cut that is whole. While there has been none and some mirror lacks its base, it commits the latest of all.
func (s *steward) advance(v *placement.View) error {
	for _, cut := range slices.Backward(s.pending) {
		whole := s.isWhole(cut) && s.hasErased(v.Map, cut)
		if !whole && (s.record.Whole || s.unseeded(cut) == 0) {
			continue
		}
		if err := s.store(record{Turn: s.turn, Lineage: s.record.Lineage, Cut: *cut, Whole: whole}); err != nil {
			return err
		}
		if cut.Final {
			s.askAt = s.host.Now()
		}
		s.poll(v)
		break
	}
	return nil
}

func (s *steward) setRecord(r record, stored []byte) {
	s.record, s.stored, s.recordedAt = r, stored, s.host.Now()
	s.pending = slices.DeleteFunc(s.pending, func(c *Cut) bool { return c.Mark <= r.Mark })
}

// reshape gives the map a mirror for each of the latest cut's groups, and the shape of the cut that it has committed.
func (s *steward) reshape(m *placement.Map) (err error) {
	c := placement.SiteChange{From: m.Site, To: m.Site, Groups: len(s.latest().Shape.Groups)}
	if s.record.Whole && !m.Shape().Follows(s.record.Shape) {
		c.Shape = s.record.Shape
	}
	if c.Shape != nil || c.Groups > len(m.Groups) {
		_, err = s.change(c)
	}
	return err
}

func (s *steward) progress() Progress {
	p := Progress{Whole: s.record.Whole, Behind: time.Duration(s.host.Time()-s.record.Time) * time.Millisecond, Seeding: s.unseeded(s.latest())}
	if s.trouble != nil {
		p.Trouble = s.trouble.Error()
	}
	for _, id := range s.latest().Shape.Listed() {
		if trouble := s.reports[id].Trouble; trouble != "" {
			p.Trouble = cmp.Or(p.Trouble, fmt.Sprintf("group %d: %s", id, trouble))
		}
	}
	return p
}

// promote confirms no more cuts, waits until the last has lapsed at the primary (S8), and then opens at it (S7).
func (s *steward) promote(site placement.Site) error {
	if !s.record.Whole || site.Promotion == placement.OnTimeout && s.record.Shape.Lag == 0 {
		refused := site
		refused.Promotion = ""
		_, err := s.change(placement.SiteChange{From: site, To: refused})
		return err
	}
	if last, recordedAt := s.record, s.recordedAt; !last.Last {
		last.Last = true
		if err := s.store(last); err != nil {
			return err
		}
		s.recordedAt = recordedAt
	}
	if lag := s.record.Shape.Lag; s.host.Now()-s.recordedAt < lag+lag/10 { // The two sites' clocks may run at different rates.
		return nil
	}
	cut := s.record.Cut
	since := min(cut.Time, cmp.Or(cut.Issued, cut.Time)) // That holds if either site's clocks are right.
	return s.open(site, site.Era+promotionEras, placement.Takeover{
		From: site.Other, Cut: cut.Mark, Retired: cut.Shape.Retired(), Lineage: cut.Lineage, Since: since, At: s.host.Time(),
	})
}

// open makes the site the primary, at the record's cut. No later one can be committed, since the record is the last or the primary has yielded.
func (s *steward) open(site placement.Site, era uint64, takeover placement.Takeover) error {
	primary := placement.Site{
		Role: placement.Primary, Turn: site.Turn + 1, Era: era, Name: site.Name, Other: site.Other, Addrs: site.Addrs, Dropped: site.Dropped,
		Cut: s.record.Mark, Takeover: takeover,
	}
	_, err := s.change(placement.SiteChange{From: site, To: primary, Groups: len(s.record.Shape.Groups), Shape: s.record.Shape})
	return err
}
