package torture

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/fault"
	"github.com/harrowgate/tappet/internal/lab/journeys"
	"github.com/harrowgate/tappet/internal/lab/judge"
	"github.com/harrowgate/tappet/internal/lab/load"
	"github.com/harrowgate/tappet/internal/resp"
)

// A scene is a cluster under attack: what the faults act on, and what the probes
// need to know of them to tell a broken promise from a fair delay.
type scene struct {
	cluster  *lab.Cluster
	promises promises
	router   router
	probes   sync.WaitGroup
	probing  context.Context

	run     *load.Run
	referee *judge.Judge
	wrong   atomic.Bool // the checker has found a wrong answer

	backupsRest atomic.Bool // so that groups can merge

	groups []*probedGroup
	lease  time.Duration // the longest that one lasts, if the nodes use them

	troubled   spans // from the start of an episode until the cluster is whole again
	noMajority spans
	drifting   spans

	mu      sync.Mutex
	members []*member
	routes  []journeys.Route // of every round so far
	serial  int
	layers  map[int]layer // by the serial at which each was imposed
}

// A member is a node of the cluster.
type member struct {
	*lab.Node
	dialer resp.Dialer
	cutOff spans // certainly out of touch with a majority
	paused spans

	stopProbing context.CancelFunc
}

// A probedGroup is the Raft group that has a tag, as the probes see it from outside. A split may make that another.
type probedGroup struct {
	tag    string                 // puts a key in the group
	leader atomic.Pointer[member] // who last served it
	count  atomic.Int64           // its counter's last acknowledged value

	signals signals
}

func (g *probedGroup) key(name string) string { return "{" + g.tag + "}:" + name }

// admit puts a node among those that are probed and attacked.
func (s *scene) admit(n *lab.Node) *member {
	login := s.cluster.Login
	m := &member{Node: n, dialer: resp.Dialer{TLS: login.TLS, Username: login.Username, Password: login.Password}}
	var ctx context.Context
	ctx, m.stopProbing = context.WithCancel(s.probing)
	// Reads have a connection to themselves, or they would wait safely behind a write that cannot commit.
	s.probes.Go(func() { s.question(ctx, m, readCount) })
	s.probes.Go(func() { s.question(ctx, m, incrOwn, readOwn, incrOwn) })
	s.probes.Go(func() { s.readSignals(ctx, m) })
	s.mu.Lock()
	defer s.mu.Unlock()
	s.members = append(s.members, m)
	s.writeConditions()
	return m
}

func (s *scene) dismiss(m *member) {
	m.stopProbing()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.members = slices.DeleteFunc(s.members, func(other *member) bool { return other == m })
}

func (s *scene) everyone() []*member {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.members)
}

// A layer is one fault's part in each node's conditions. Layers may overlap.
type layer func(*member, *fault.Conditions)

// on is a layer that affects one node.
func on(victim *member, edit func(*fault.Conditions)) layer {
	return func(m *member, c *fault.Conditions) {
		if m == victim {
			edit(c)
		}
	}
}

// An imposition is a layer in force.
type imposition struct {
	scene  *scene
	serial int
}

// impose returns once every node that can has put the layer in force.
func (s *scene) impose(ctx context.Context, l layer) imposition {
	s.mu.Lock()
	serial := s.serial + 1
	s.layers[serial] = l
	s.writeConditions()
	s.mu.Unlock()
	for _, m := range s.everyone() {
		s.await(ctx, m.Name+" to obey its faults file", func() error {
			if m.Running() && !m.paused.open() && !fault.Felt(m.FaultsFile(), fault.Obeyed, serial) {
				return errors.New("it has not")
			}
			return nil
		})
	}
	return imposition{s, serial}
}

func (i imposition) lift() {
	i.scene.mu.Lock()
	defer i.scene.mu.Unlock()
	delete(i.scene.layers, i.serial)
	i.scene.writeConditions()
}

// felt returns the evidence that some node has had the symptom since the imposition, or "".
func (i imposition) felt(symptom fault.Symptom) string {
	nodes := 0
	for _, m := range i.scene.everyone() {
		if fault.Felt(m.FaultsFile(), symptom, i.serial) {
			nodes++
		}
	}
	if nodes == 0 {
		return ""
	}
	return fmt.Sprintf("felt on %d of the nodes", nodes)
}

func (s *scene) writeConditions() {
	s.serial++
	for _, m := range s.members {
		c := fault.Conditions{Serial: s.serial}
		for _, serial := range slices.Sorted(maps.Keys(s.layers)) {
			s.layers[serial](m, &c)
		}
		s.must(fault.Impose(m.FaultsFile(), c))
	}
}

// must fails the run if the attack itself went wrong.
func (s *scene) must(err error) {
	if err != nil {
		s.promises.thorough.broken("%v", err)
	}
}

const awaitMax = time.Minute

// await polls until ready returns nil, and reports whether it did.
func (s *scene) await(ctx context.Context, what string, ready func() error) bool {
	for start := time.Now(); ctx.Err() == nil; pause.For(ctx, 20*time.Millisecond) {
		err := ready()
		if err == nil {
			return true
		}
		if time.Since(start) > awaitMax {
			s.promises.recovers.broken("waited %v for %s: %v", awaitMax, what, err)
			break
		}
	}
	return false
}

// ledBy returns the groups that these nodes were the last to serve.
func (s *scene) ledBy(nodes ...*member) (led []*probedGroup) {
	for _, g := range s.groups {
		if slices.Contains(nodes, g.leader.Load()) {
			led = append(led, g)
		}
	}
	return led
}

// watchLeaders returns a function that gives the evidence that the victims have
// since lost groups to other nodes, or "".
func (s *scene) watchLeaders(victims ...*member) func() string {
	before := s.ledBy(victims...)
	return func() string {
		still, lost := s.ledBy(victims...), 0
		for _, g := range before {
			if !slices.Contains(still, g) {
				lost++
			}
		}
		if lost == 0 {
			return ""
		}
		return fmt.Sprintf("%d of %d groups got a new leader", lost, len(before))
	}
}

// spans are the stretches of time during which something was so.
type spans struct {
	mu  sync.Mutex
	all []span
}

type span struct{ from, to time.Time }

var endOfTime = time.Now().AddDate(100, 0, 0)

// begin opens a span, and returns what ends it.
func (s *spans) begin() (end func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	i := len(s.all)
	s.all = append(s.all, span{time.Now(), endOfTime})
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.all[i].to = time.Now()
	}
}

func (s *spans) any(match func(span) bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(s.all, match)
}

func (s *spans) open() bool { return s.any(func(p span) bool { return p.to.Equal(endOfTime) }) }

func (s *spans) cover(from, to time.Time) bool {
	return s.any(func(p span) bool { return !p.from.After(from) && !p.to.Before(to) })
}

func (s *spans) touch(from, to time.Time) bool {
	return s.any(func(p span) bool { return !p.from.After(to) && !p.to.Before(from) })
}

// longestOutside returns the longest part of the time from one moment to another that is in no span.
func (s *spans) longestOutside(from, to time.Time) (longest time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range s.all {
		if p.to.After(from) && p.from.Before(to) {
			longest, from = max(longest, p.from.Sub(from)), p.to
		}
	}
	return max(longest, to.Sub(from))
}

// driftSince returns the share by which a hold may have ended early since then. Expiry is promised only while the leaders' clocks run at the right rate.
func (s *scene) driftSince(start time.Time) float64 {
	if s.drifting.touch(start, time.Now()) {
		return clockDrift
	}
	return 0
}
