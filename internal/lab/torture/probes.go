package torture

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/resp"
)

// Beside the booking load, small probes each test one promise directly. They
// share nothing with the checker, and say at once which promise was broken.

const (
	countEvery    = 50 * time.Millisecond
	questionEvery = 50 * time.Millisecond
	questionTurns = 4 // a node is asked about each group every this many times
	holdWatchers  = 6
	lossyCounters = 8
)

// findGroups returns a tag for each group.
func findGroups(count int) []*probedGroup {
	layout := placement.EvenSlots(count)
	groups := make([]*probedGroup, count)
	for i := 0; count > 0; i++ {
		tag := "probe" + strconv.Itoa(i)
		if g := layout.GroupOf(placement.Slot([]byte(tag))) - 1; groups[g] == nil {
			groups[g] = &probedGroup{tag: tag}
			count--
		}
	}
	return groups
}

func (s *scene) startProbes(c *client.Client) {
	for _, g := range s.groups {
		s.probes.Go(func() { s.keepCounting(c, g) })
		// The close watchers below are few, and may all be elsewhere when a fault strikes one node.
		s.probes.Go(func() {
			for n := 0; s.probing.Err() == nil; n++ {
				s.watchHold(c, g.key(fmt.Sprint("long", n)), 3*time.Second, 250*time.Millisecond)
			}
		})
	}
	for i := range lossyCounters {
		s.probes.Go(func() {
			k := counter{key: s.groups[i%len(s.groups)].key("lossy" + strconv.Itoa(i))}
			for ; s.probing.Err() == nil; pause.For(s.probing, countEvery) {
				s.increment(s.router.lossy.Client, &k)
			}
		})
	}
	for i := range collectionProbes {
		s.probes.Go(func() { s.keepUsingCollections(i, c, c, s.router.lossy.Client) })
	}
	for i := range feedProbes {
		s.probes.Go(func() { s.keepFollowingFeeds(i, c, c, s.router.lossy.Client) })
	}
	for i := range journeyProbes {
		s.probes.Go(func() { s.keepTravelling(i, c, c, s.router.lossy.Client) })
	}
	for i := range popProbes {
		s.probes.Go(func() { s.keepPopping(i, c, s.router.lossy.Client) })
	}
	for i := range holdWatchers {
		s.probes.Go(func() {
			for n := 0; s.probing.Err() == nil; n++ {
				g := s.groups[rand.N(len(s.groups))]
				s.watchHold(c, g.key(fmt.Sprint("hold", i, ".", n)), time.Duration(1+i*i)*100*time.Millisecond, 20*time.Millisecond)
			}
		})
	}
}

// A counter is a key that only one caller increments, so its value is known.
type counter struct {
	key     string
	value   int64
	unknown int64 // increments that may yet show
}

func (s *scene) increment(c *client.Client, k *counter) (done bool) {
	r := c.Do(context.Background(), client.Command{Kind: client.Incr, Keys: []string{k.key}})
	if r.Outcome == client.Unknown {
		k.unknown++
	}
	if r.Outcome != client.Done {
		return false
	}
	extra := r.N - (k.value + 1)
	s.promises.durable.check(extra >= 0, "%s was acknowledged at %d, and the next increment gave %d", k.key, k.value, r.N)
	if r.Attempts > 1 || k.unknown > 0 || extra > 0 {
		s.promises.once.check(extra <= k.unknown, "%s went from %d to %d, with one increment and %d unknown", k.key, k.value, r.N, k.unknown)
	}
	k.value, k.unknown = r.N, max(0, k.unknown-max(0, extra))
	return true
}

// keepCounting writes to a group all the time, and so finds its longest outage.
// Its last increment comes after the last fault.
func (s *scene) keepCounting(c *client.Client, g *probedGroup) {
	k, served := counter{key: g.key("count")}, time.Now()
	for last := false; !last; pause.For(s.probing, countEvery) {
		last = s.probing.Err() != nil
		sent := time.Now()
		done := s.increment(c, &k)
		if done {
			g.signals.wrote(sent, time.Now())
		}
		if done || last {
			outage := s.noMajority.longestOutside(served, time.Now())
			s.promises.available.check(done && outage <= outageMax, "no write to %s succeeded for %v", k.key, outage)
			s.promises.available.measure(outage)
			g.count.Store(k.value)
			served = time.Now()
		}
	}
}

// watchHold takes a hold, and reads it until it is gone.
func (s *scene) watchHold(c *client.Client, key string, ttl, every time.Duration) {
	keys := []string{key}
	hold := c.Do(s.probing, client.Command{Kind: client.Set, Keys: keys, Values: []string{"held"}, TTL: ttl})
	if hold.Outcome != client.Done {
		pause.For(s.probing, countEvery)
		return
	}
	due := time.Now().Add(ttl) // at the latest
	for lateness := time.Duration(0); s.probing.Err() == nil; pause.For(s.probing, every) {
		read := c.Do(s.probing, client.Command{Kind: client.Get, Keys: keys})
		if read.Outcome != client.Done {
			continue
		}
		now := time.Now()
		if read.Saw[0].Found {
			if lateness = read.Sent.Sub(due); lateness < awaitMax {
				continue
			}
			s.promises.notLate.broken("%s outlived its hold by %v", key, lateness)
			return
		}
		least := ttl
		if s.drifting.touch(hold.Sent, now) {
			least = time.Duration(float64(ttl) / (1 + clockDrift))
		}
		s.promises.notEarly.check(now.Sub(hold.Sent) >= least, "a hold of %v on %s was gone after %v", ttl, key, now.Sub(hold.Sent))
		if s.troubled.touch(hold.Sent, now) {
			s.promises.notEarly.measure(lateness)
		} else {
			s.promises.notLate.check(lateness <= latenessMax, "%s outlived its hold by %v", key, lateness)
			s.promises.notLate.measure(lateness)
		}
		return
	}
}

// A query is a command that has been sent to one node, and what was known by then.
type query struct {
	group *probedGroup
	kind  queryKind
	sent  time.Time
	count int64
}

type queryKind int

const (
	readCount queryKind = iota
	incrOwn             // a key that only this node is asked to write
	readOwn
)

// question is a client that ignores redirections. It keeps sending one node
// the same queries about every group, pipelined and without waiting, so some are
// in that node's socket at the worst moment of each fault.
func (s *scene) question(ctx context.Context, m *member, kinds ...queryKind) {
	for ; ctx.Err() == nil; pause.For(ctx, questionEvery) {
		conn, err := m.dialer.Dial(ctx, m.Addr)
		if err != nil {
			continue
		}
		ctx, hangUp := context.WithCancel(ctx)
		context.AfterFunc(ctx, func() { conn.Close() })
		asked := make(chan query, 1<<16)
		s.probes.Go(func() {
			defer close(asked)
			s.ask(ctx, m, kinds, conn, asked)
		})
		own := map[*probedGroup]int64{}
		for q := range asked {
			if reply, err := conn.Replies.Read(); err != nil {
				hangUp()
			} else {
				s.judge(m, q, reply, own)
			}
		}
		hangUp()
	}
}

func (s *scene) ask(ctx context.Context, m *member, kinds []queryKind, conn *resp.Conn, asked chan<- query) {
	for turn := 0; ctx.Err() == nil; turn++ {
		var batch []byte
		for i := turn % questionTurns; i < len(s.groups); i += questionTurns {
			g := s.groups[i]
			commands := [][]string{readCount: {"GET", g.key("count")}, incrOwn: {"INCR", g.key(m.Name)}, readOwn: {"GET", g.key(m.Name)}}
			for _, kind := range kinds {
				batch = resp.AppendCommand(batch, commands[kind]...)
				asked <- query{g, kind, time.Now(), g.count.Load()}
			}
		}
		if _, err := conn.Write(batch); err != nil {
			return
		}
		pause.For(ctx, questionEvery)
	}
}

// judge checks one reply. Own has the last values of the node's own keys that this connection saw.
func (s *scene) judge(m *member, q query, reply resp.Value, own map[*probedGroup]int64) {
	p, now, served := &s.promises, time.Now(), reply.Kind != resp.Error
	refuseAfter := s.lease // a leased read needs no peers, though it must be fresh all the same
	if q.kind == incrOwn {
		refuseAfter = 0
	}
	if m.cutOff.cover(q.sent.Add(-refuseAfter), now) {
		p.minority.check(!served, "%s served group {%s} while cut off from a majority", m.Name, q.group.tag)
		if !m.paused.touch(q.sent, now) {
			p.minority.measure(now.Sub(q.sent))
		}
	}
	if limit := q.sent.Add(refusalMax); now.After(limit) && m.cutOff.cover(q.sent, limit) && !m.paused.touch(q.sent, limit) {
		p.minority.broken("%s, cut off, left a request unanswered for %v", m.Name, now.Sub(q.sent))
	}
	if !served {
		return
	}
	q.group.leader.Store(m)
	value := reply.Int
	if reply.Kind == resp.Bulk {
		value, _ = strconv.ParseInt(reply.Text, 10, 64) // nonsense counts as 0, which is too low
	}
	if q.kind == readCount {
		p.fresh.check(value >= q.count, "%s read %d from %s after %d was acknowledged", m.Name, value, q.group.key("count"), q.count)
		return
	}
	if q.kind == incrOwn {
		q.group.signals.wrote(q.sent, now)
	}
	before := own[q.group]
	p.ordered.check(value > before || value == before && q.kind == readOwn,
		"on one connection to %s, %s gave %d after %d", m.Name, q.group.key(m.Name), value, before)
	own[q.group] = value
}
