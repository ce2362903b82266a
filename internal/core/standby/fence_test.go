package standby

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harrowgate/tappet/internal/cluster/controller"
	"github.com/harrowgate/tappet/internal/core/engine"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// A world has any number of sites, where the simulator has two. Each is one node with no data, and the clock is that of synctest.
type world struct {
	*testing.T
	callTakes time.Duration
	began     time.Time
	threads   sync.WaitGroup

	mu    sync.Mutex
	sites map[string]placement.Site
	up    map[string]*process
	moved map[string]string // Any other site's address is its id.
}

// A process is the Host of a site's node.
type process struct {
	*world
	id     string
	addr   string
	node   *Node
	engine engine.Engine
}

func playWorld(t *testing.T, story func(*world)) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{T: t, callTakes: 10 * time.Millisecond, began: time.Now(), sites: map[string]placement.Site{}, up: map[string]*process{}, moved: map[string]string{}}
		defer w.threads.Wait()
		defer w.locked(func() { clear(w.up) })
		story(w)
	})
}

func (w *world) locked(work func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	work()
}

func (w *world) start(id string) *process {
	p := &process{world: w, id: id}
	p.node = NewNode(p)
	w.locked(func() {
		p.addr = cmp.Or(w.moved[id], id)
		w.up[p.addr] = p
	})
	p.Go(p.node.greetAtStart)
	p.Go(p.node.steer)
	return p
}

// move stops a site, which will start at that address.
func (w *world) move(id, addr string) {
	w.locked(func() {
		delete(w.up, cmp.Or(w.moved[id], id))
		w.moved[id] = addr
	})
}

func (w *world) speaker(id string) (s Speaker) {
	w.locked(func() { s = Speaker{id, w.sites[id], id} })
	return s
}

// set takes the result of an order.
func (w *world) set(id string) func(placement.Site, error) {
	return func(s placement.Site, err error) {
		if err != nil {
			w.Fatal(err)
		}
		w.locked(func() { w.sites[id] = s })
	}
}

func (w *world) pair(primary, standby string) {
	w.set(primary)(Paired(w.speaker(primary), w.speaker(standby)))
	w.set(standby)(Following(w.speaker(standby), w.speaker(primary), false))
}

func (w *world) drop(primary string) { w.set(primary)(Unpaired(w.speaker(primary).Site)) }

// stewardOf has a whole cut, and takes only the steps that the test asks for.
func (w *world) stewardOf(id string) *steward {
	return &steward{Node: NewNode(&process{world: w, id: id}), record: record{Cut: Cut{Mark: 1, Shape: new(placement.Shape)}, Whole: true, Last: true}}
}

func (w *world) promote(id string) {
	if err := w.stewardOf(id).promote(w.speaker(id).Site); err != nil {
		w.Fatal(err)
	}
}

func (w *world) switchOver(from, to string) {
	site, s := w.speaker(to).Site, w.stewardOf(to)
	err := w.stewardOf(from).yield(w.speaker(from).Site, new(Answer))
	s.heed(w.speaker(from))
	if err = errors.Join(err, s.open(site, site.Era+1, placement.Takeover{})); err != nil {
		w.Fatal(err)
	}
}

// wantFenced starts a site, which must never serve.
func (w *world) wantFenced(id string) {
	w.Helper()
	for p, began := w.start(id), time.Now(); time.Since(began) < time.Minute; time.Sleep(time.Millisecond) {
		if p.serves() {
			w.Fatalf("%s serves, %v after its start", id, time.Since(began))
		}
	}
	if s := w.speaker(id).Site; s.Role != placement.Fenced {
		w.Fatalf("%s is %+v", id, s)
	}
}

func (p *process) serves() (serves bool) {
	p.Visit(func(e *engine.Engine) { serves = e.ServesUntil() > 0 })
	return serves
}

func (p *process) wantServing() {
	p.Helper()
	if !p.serves() {
		p.Fatalf("%s does not serve: %+v", p.id, p.speaker(p.id).Site)
	}
}

func (p *process) View() *placement.View {
	nodes := []placement.Node{{ID: 1, Addrs: placement.Addrs{Peer: p.id}}}
	return &placement.View{
		Self: 1, Leaders: []placement.NodeID{1}, Peers: []placement.Presence{{Addrs: placement.Addrs{Peer: p.addr}}},
		Map: &placement.Map{Cluster: p.id, Site: p.speaker(p.id).Site, Nodes: nodes},
	}
}

func (p *process) Now() time.Duration            { return time.Since(p.began) }
func (p *process) Time() int64                   { return time.Now().UnixMilli() }
func (p *process) Submit(...*group.Request) bool { return false }
func (p *process) Go(work func())                { p.threads.Go(work) }
func (p *process) Issue() placement.Mark         { return 0 }
func (p *process) TailBytes() int64              { return 0 }
func (p *process) Publish(Status)                {}

func (p *process) Sleep(d time.Duration) (up bool) {
	time.Sleep(d)
	p.locked(func() { up = p.up[p.addr] == p })
	return up
}

func (p *process) Visit(visit func(*engine.Engine)) bool {
	p.locked(func() {
		p.engine.Map = &placement.Map{Site: p.sites[p.id]}
		visit(&p.engine)
	})
	return true
}

func (p *process) Change(c controller.Change) (m *placement.Map, err error) {
	p.locked(func() {
		if p.sites[p.id] == c.Site.From {
			p.sites[p.id] = c.Site.To
		} else {
			err = errors.New("the site has changed")
		}
	})
	return p.View().Map, err
}

func (p *process) Call(calls ...*Call) {
	var calling sync.WaitGroup
	for _, c := range calls {
		calling.Go(func() {
			var to *process
			if p.locked(func() { to = p.up[c.Addr] }); to == nil {
				c.Err = errors.New("connection refused")
			} else if time.Sleep(min(p.callTakes, c.Patience)); p.callTakes > c.Patience {
				c.Err = errors.New("no answer")
			} else {
				c.Answer = to.node.Answer(&c.Question)
			}
		})
	}
	calling.Wait()
}

// B3228. A first call takes five round trips, here of 800 ms.
func TestAFarOldPrimaryNeverServes(t *testing.T) {
	playWorld(t, func(w *world) {
		w.callTakes = 4 * time.Second
		w.pair("a", "b")
		w.promote("b")
		w.start("b")
		w.wantFenced("a")
	})
}

// B3220. The old primary knows only b, so either that answers as a standby, or the site that serves must find it.
func TestAnOldPrimaryIsFencedAfterItsSuccessorHasSwitched(t *testing.T) {
	for _, running := range []string{"b", "c"} {
		t.Run(running, func(t *testing.T) {
			playWorld(t, func(w *world) {
				w.pair("a", "b")
				w.promote("b")
				w.drop("b")
				w.pair("b", "c")
				w.switchOver("b", "c")
				w.start(running)
				time.Sleep(time.Minute)
				w.wantFenced("a")
			})
		})
	}
}

// B3229
func TestAStandbyThatWasDroppedUnawaresAndPromotedFencesItsPrimary(t *testing.T) {
	for name, switches := range map[string]int{"at once": 0, "after switches with another": 5} {
		t.Run(name, func(t *testing.T) {
			playWorld(t, func(w *world) {
				w.pair("a", "b")
				if w.drop("a"); switches > 0 {
					w.pair("a", "c")
				}
				for range switches {
					w.switchOver("a", "c")
					w.switchOver("c", "a")
				}
				w.promote("b")
				b := w.start("b")
				time.Sleep(time.Minute)
				w.wantFenced("a")
				b.wantServing()
			})
		})
	}
}

func TestAPrimaryServesWithoutItsStandbyAndForgetsOneThatIsFenced(t *testing.T) {
	playWorld(t, func(w *world) {
		w.pair("a", "b")
		a := w.start("a")
		time.Sleep(successorWait + idleRest)
		a.wantServing()
		w.drop("a")
		w.wantFenced("b")
		if a.wantServing(); w.speaker("a").Site.Dropped != (placement.Contacts{}) {
			t.Fatal("it still greets", w.speaker("a").Site.Dropped)
		}
	})
}

// B3654.
func TestAnOldPrimaryIsFencedAfterBothSitesHaveMoved(t *testing.T) {
	playWorld(t, func(w *world) {
		w.pair("a", "b")
		w.start("a")
		w.move("b", "b2")
		w.start("b")
		time.Sleep(time.Minute)
		w.move("a", "a2")
		w.promote("b")
		w.wantFenced("a")
	})
}

// B3653.
func TestAStandbyFindsAPrimaryThatHasMoved(t *testing.T) {
	playWorld(t, func(w *world) {
		w.pair("a", "b")
		b := w.start("b")
		w.move("a", "a2")
		w.start("a")
		time.Sleep(greetEvery)
		if _, err := b.node.Greet(w.speaker("b").Site, time.Second); err != nil {
			t.Fatal("a promotion would not be refused:", err)
		}
	})
}

// A largeSite is the Host of one of fifteen nodes. Its calls reach the other site only at the addresses that are up.
type largeSite struct {
	Host
	m     *placement.Map
	self  placement.NodeID
	other *Node
	up    []string
}

func newLargeSite(t *testing.T, id string) *largeSite {
	var nodes []placement.Node
	for i := range 15 {
		nodes = append(nodes, placement.Node{Name: fmt.Sprint(id, i), Addrs: placement.Addrs{Peer: fmt.Sprint(id, i)}})
	}
	m, err := placement.Found(id, nodes, 3)
	if err != nil {
		t.Fatal(err)
	}
	return &largeSite{m: m}
}

func (s *largeSite) View() *placement.View { return placement.NewView(s.m, s.self) }
func (s *largeSite) Go(work func())        { work() }
func (s *largeSite) Now() time.Duration    { return 0 }

func (s *largeSite) Visit(visit func(*engine.Engine)) bool {
	visit(nil)
	return true
}

func (s *largeSite) Change(c controller.Change) (*placement.Map, error) {
	s.m.Site = c.Site.To
	return s.m, nil
}

func (s *largeSite) Call(calls ...*Call) {
	for _, c := range calls {
		if c.Err = errStopping; slices.Contains(s.up, c.Addr) {
			c.Answer, c.Err = s.other.Answer(&c.Question), nil
		}
	}
}

// B3650.
func TestASiteFindsAnyNodeOfALargeOne(t *testing.T) {
	here := newLargeSite(t, "a")
	n := NewNode(here)
	here.other, here.up, here.m.Site = NewNode(newLargeSite(t, "b")), []string{"b0"}, placement.Site{Other: "b", Addrs: "b0"}
	n.keepInTouch(here.m.Site)
	for i := range 15 {
		here.up = []string{fmt.Sprint("b", i)}
		if _, err := n.Greet(here.m.Site, time.Second); err != nil {
			t.Errorf("%v is not reached", here.up)
		}
	}
}

func TestACallAddsItsSendersAddressAndTakesNoneAway(t *testing.T) {
	here, there := newLargeSite(t, "a"), newLargeSite(t, "b")
	all := SpeakerOf(there.View()).Addrs
	here.m.Site = placement.Site{Other: "b", Addrs: all}
	there.other, there.up, there.self, there.m.Nodes[14].Peer = NewNode(here), []string{"a0"}, 15, "moved"
	if _, err := NewNode(there).Greet(placement.Site{Other: "a", Addrs: "a0"}, time.Second); err != nil || here.m.Site.Addrs != all+",moved" {
		t.Fatal(here.m.Site.Addrs, err)
	}
}

// B3840.
func TestAStandbyAsksACallersAddressOnlyOnceTheKnownOnesHaveFailed(t *testing.T) {
	here := newLargeSite(t, "standby")
	here.m.Site = placement.Site{Other: "a", Addrs: "a0,a1"}
	s := &steward{Node: NewNode(here)}
	s.noteCaller(Speaker{Cluster: "a", Addrs: "copy0"})
	for _, up := range [][]string{{"a1", "copy0"}, {"a0", "copy0"}, {"copy0"}} {
		for tries := 0; tries == 0 || s.asked.answered == ""; tries++ {
			var err error
			addr := s.asked.next(here.m.Site.Addrs)
			if !slices.Contains(up, addr) {
				err = errStopping
			}
			s.asked.note(addr, err)
		}
		if s.asked.answered != up[0] {
			t.Errorf("of %v, it follows %s", up, s.asked.answered)
		}
	}
}
