package lobby

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// newLobby is that of a machine with two cores: one turn at a time, and a quarter of the time. It has descriptors enough.
func newLobby() *Lobby {
	l := New(slog.New(slog.DiscardHandler))
	l.free, l.share, l.leastBytes = 1, 0.25, silentBytes
	return l
}

// A phantom stands for a socket in the tests that have a clock of their own.
type phantom struct{ net.Conn }

func (phantom) Close() error                { return nil }
func (phantom) SetDeadline(time.Time) error { return nil }
func (phantom) LocalAddr() net.Addr         { return nil }
func (phantom) RemoteAddr() net.Addr        { return nil }

func (l *Lobby) arrive(port *port, host int) *Guest {
	g := l.newGuest(phantom{}, netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 0, byte(host >> 8), byte(host)}), 32))
	g.enter(port, 0)
	return g
}

func (l *Lobby) guests() (all []*Guest) {
	for _, port := range append([]*port{l.users}, l.strangers.ports...) {
		all = slices.AppendSeq(all, maps.Keys(port.guests))
	}
	return all
}

const handshake = 300 * time.Microsecond

// shake takes turns as a handshake does, and reports whether the guest is still there.
func (g *Guest) shake(roundTrip time.Duration) bool {
	for i, work := range []time.Duration{handshake, 0, 0} {
		if i > 0 {
			g.endTurn()
			time.Sleep(roundTrip)
		}
		if g.takeTurn() != nil {
			return false
		}
		time.Sleep(work)
		g.Hold(greetedBytes)
	}
	return true
}

// flood keeps so many strangers shaking hands until it is stopped, and then says how many did.
func (l *Lobby) flood(port *port, host, strangers int) (stop func() int64) {
	var stopped atomic.Bool
	var served atomic.Int64
	var all sync.WaitGroup
	for range strangers {
		all.Go(func() {
			for !stopped.Load() {
				g := l.arrive(port, host)
				if g.shake(time.Millisecond) {
					served.Add(1)
				}
				g.Close()
			}
		})
	}
	return func() int64 {
		count := served.Load()
		stopped.Store(true)
		all.Wait()
		return count
	}
}

// rush returns how long so many honest guests take to get in, from so many addresses.
func (l *Lobby) rush(t *testing.T, port *port, guests, hosts int) time.Duration {
	start := time.Now()
	var all sync.WaitGroup
	for i := range guests {
		g := l.arrive(port, 1000+i%hosts)
		all.Go(func() {
			if !g.shake(time.Millisecond) {
				t.Error("an honest guest was evicted")
			}
			g.Admit()
		})
	}
	all.Wait()
	return time.Since(start)
}

func TestStrangersOnAllPortsGetOneShareHoweverManyTheyAre(t *testing.T) {
	for _, strangers := range []int{10, 1000} {
		synctest.Test(t, func(t *testing.T) {
			l, lasts := newLobby(), 4*time.Second
			stops := []func() int64{l.flood(l.newPort(&l.strangers), 1, strangers), l.flood(l.newPort(&l.strangers), 2, strangers)}
			time.Sleep(lasts)
			var served atomic.Int64
			var all sync.WaitGroup
			for _, stop := range stops {
				all.Go(func() { served.Add(stop()) })
			}
			all.Wait()
			if work, share := time.Duration(served.Load())*handshake, creditMax+lasts/4; work > share || work < share/2 {
				t.Errorf("%d strangers a port got %v of work, where their share is %v", strangers, work, share)
			}
			if held := strangersBytesMax - l.strangers.free; held != 0 || len(l.everyone.line) != 0 || l.free != 1 {
				t.Errorf("an empty lobby has %d bytes, %d in line and %d turns", held, len(l.everyone.line), l.free)
			}
		})
	}
}

func TestHonestGuestsAreNotRationed(t *testing.T) {
	const guests = 3000
	for _, hosts := range []int{1, 50, guests / 4, guests} {
		for _, flooded := range []string{"no port", "theirs", "another"} {
			synctest.Test(t, func(t *testing.T) {
				l := newLobby()
				ports := map[string]*port{"theirs": l.newPort(&l.strangers), "another": l.newPort(&l.strangers)}
				if port := ports[flooded]; port != nil {
					defer l.flood(port, 1, 1000)()
					time.Sleep(2 * time.Second)
				}
				if took := l.rush(t, ports["theirs"], guests, hosts); took > guests*handshake*3/2 {
					t.Errorf("from %d addresses, with %s flooded, %v of work took %v", hosts, flooded, guests*handshake, took)
				}
			})
		}
	}
}

func TestAFloodHardlyDelaysAnotherAddressOrPort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLobby()
		fromOne, fromMany, quiet := l.newPort(&l.strangers), l.newPort(&l.strangers), l.newPort(&l.strangers)
		defer l.flood(fromOne, 1, 1000)()
		for host := range 200 {
			defer l.flood(fromMany, host, 1)()
		}
		time.Sleep(2 * time.Second)
		recognized := l.arrive(fromOne, 1)
		start := time.Now()
		recognized.Recognize()
		recognized.Close()
		for _, took := range []time.Duration{time.Since(start), l.rush(t, fromOne, 1, 1), l.rush(t, quiet, 1, 1)} {
			if took > 40*time.Millisecond {
				t.Errorf("a guest waited for %v", took)
			}
		}
	})
}

func TestARushOfImpatientGuestsEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const guests, patience = 10_000, time.Second
		l, start := newLobby(), time.Now()
		port, limit := l.newPort(&l.strangers), 2*guests*handshake
		var all sync.WaitGroup
		for range guests {
			all.Go(func() {
				for time.Since(start) < limit {
					g := l.arrive(port, 1)
					giveUp := time.AfterFunc(patience-rand.N(patience/4), func() { g.Close() })
					if g.shake(patience/10) && giveUp.Stop() {
						g.Admit()
						return
					}
					time.Sleep(rand.N(patience / 10))
				}
			})
		}
		if all.Wait(); time.Since(start) >= limit {
			t.Errorf("%v of work was not done in %v", guests*handshake, limit)
		}
	})
}

func TestAGuestThatIsStuckLosesItsTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLobby()
		port := l.newPort(&l.strangers)
		l.arrive(port, 1).takeTurn()
		if took := l.rush(t, port, 1, 1); took < turnMax || took > 2*turnMax {
			t.Errorf("the next guest waited for %v", took)
		}
	})
}

func TestWhoIsEvicted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLobby()
		l.strangers.free = 1000 * silentBytes
		flooded, otherPort := l.newPort(&l.strangers), l.newPort(&l.strangers)
		// survive has some guests arrive, and then a flood from so many addresses.
		survive := func(who string, at *port, host, flood, hosts int) {
			var guests []*Guest
			for range 30 {
				guests = append(guests, l.arrive(at, host))
			}
			for i := range flood {
				l.arrive(flooded, 1+i%hosts)
			}
			for _, g := range guests {
				if len(l.guests()) > 1000 || !g.present() {
					t.Fatalf("%d guests are left, and not all of %s", len(l.guests()), who)
				}
				g.Close()
			}
		}
		survive("the first of a rush", flooded, 1, 5000, 1)
		survive("those from another address", flooded, 0, 5000, 1)
		time.Sleep(2 * promptWithin)
		survive("those who came after the slow", flooded, 1, 100, 1)
		survive("those at another port", otherPort, 1, 5000, 5000)
		survive("those at another port, who are the newest", otherPort, 1, 100, 100)
	})
}

// The many light connections are at one port, or from many addresses, and the few heavy ones from one.
func TestTheHeaviestAreEvictedHoweverFewTheyAre(t *testing.T) {
	for _, samePort := range []bool{false, true} {
		l := newLobby()
		web, other := l.newPort(&l.strangers), l.newPort(&l.strangers)
		if samePort {
			other = web
		}
		for host := range 7000 {
			l.arrive(other, 1000+host)
		}
		for range 200 {
			honest := l.arrive(web, 1)
			honest.Hold(2 * modestBytes)
			for range 10 {
				l.arrive(web, 2).Hold(3 * modestBytes)
			}
			if !honest.present() || len(l.guests()) < 7000 {
				t.Fatalf("%d guests are left, and the honest one: %v", len(l.guests()), honest.present())
			}
			honest.Close()
		}
	}
}

func TestUsersHaveARoomOfTheirOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLobby()
		port := l.newPort(&l.strangers)
		user := func() *Guest {
			g := l.arrive(port, 1)
			g.Recognize()
			g.Hold(2 * modestBytes)
			g.endTurn()
			return g
		}
		idle := user()
		time.Sleep(2 * promptWithin)
		for host := range 5000 {
			l.arrive(port, 2+host).Hold(greetedBytes)
		}
		if !idle.present() {
			t.Error("strangers had a user evicted")
		}
		l.strangers.free += modestBytes
		for range 100 {
			user()
		}
		if l.users.held > usersBytesMax {
			t.Errorf("users hold %d bytes", l.users.held)
		}
	})
}

func serve(t *testing.T, l *Lobby, greet func(*Guest)) (dial func(say string) net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(context.Background())
	served := make(chan error)
	go func() { served <- l.Serve(ctx, Port{Listener: listener, Greet: greet, Patience: time.Hour}) }()
	t.Cleanup(func() {
		stop()
		if err := <-served; err != nil || len(l.guests()) > 0 {
			t.Errorf("serving ended with %v, and %d guests", err, len(l.guests()))
		}
	})
	return func(say string) net.Conn {
		conn, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		conn.SetDeadline(time.Now().Add(time.Minute))
		io.WriteString(conn, say)
		return conn
	}
}

func TestAGuestMaySendOnlySoMuchInSoManyParts(t *testing.T) {
	for part, want := range map[int]int{1: guestBytesMax / readBytesMin, 5000: guestBytesMax} {
		read := make(chan int)
		serve(t, newLobby(), func(g *Guest) {
			total := 0
			for n, err := 0, error(nil); !errors.Is(err, errTooMuch); total += n {
				n, err = g.Read(make([]byte, part))
			}
			read <- total
		})(strings.Repeat("x", guestBytesMax+1))
		if got := <-read; got != want {
			t.Errorf("in parts of %d, it got %d bytes in, not %d", part, got, want)
		}
	}
}

func TestAGuestThatWaitsForTheNetworkHasNoTurn(t *testing.T) {
	l, waiting := newLobby(), make(chan *Guest)
	dial := serve(t, l, func(g *Guest) {
		wish := make([]byte, 1)
		g.Read(wish)
		waiting <- g
		if wish[0] == 'w' {
			g.Write(make([]byte, 32<<20))
		} else {
			g.Read(wish)
		}
	})
	for _, wish := range []string{"r", "w"} {
		dial(wish)
		g := <-waiting
		l.mu.Lock()
		g.overdue.Stop()
		l.mu.Unlock()
		await(t, l, "the turn has ended", func() bool { return l.free == 1 })
	}
}

func TestGuestsLeaveTheLastDescriptors(t *testing.T) {
	l := New(slog.New(slog.DiscardHandler))
	port := l.newPort(&l.strangers)
	all, forGuests := Files()
	for host := range 2 * forGuests {
		l.arrive(port, host)
		l.newGuest(phantom{}, netip.Prefix{}).enter(l.users, 0)
	}
	if guests := len(l.guests()); guests > forGuests || guests < forGuests*9/10 || forGuests > all/4 {
		t.Errorf("%d guests have a share of %d descriptors, out of %d", guests, forGuests, all)
	}
}

func TestNoTimeIsSpentOnAGuestWhoGaveUpWaiting(t *testing.T) {
	l, greeted := newLobby(), make(chan byte, 2)
	l.free = 0
	dial := serve(t, l, func(g *Guest) {
		name := make([]byte, 1)
		g.Read(name)
		greeted <- name[0]
	})
	dial("b")
	dial("a").Close()
	await(t, l, "both wait", func() bool {
		return len(l.guests()) == 2 && !slices.ContainsFunc(l.guests(), func(g *Guest) bool { return !g.waiting })
	})
	time.Sleep(promptWithin)
	l.mu.Lock()
	l.free++
	l.grant()
	l.mu.Unlock()
	if first := <-greeted; first != 'b' {
		t.Errorf("%c was greeted", first)
	}
}

func await(t *testing.T, l *Lobby, what string, happened func() bool) {
	t.Helper()
	for start := time.Now(); time.Since(start) < 30*time.Second; time.Sleep(time.Millisecond) {
		l.mu.Lock()
		done := happened()
		l.mu.Unlock()
		if done {
			return
		}
	}
	t.Fatal("waited in vain until " + what)
}

// Honest guests come faster than the room holds them, and spend their time waiting for the network.
func TestARushFromAfarGetsSomeIn(t *testing.T) {
	for _, c := range []struct{ files, perSecond, millis int }{{1024, 1500, 100}, {1024, 1500, 200}, {4096, 4000, 200}, {131072, 5000, 200}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				roundTrip := time.Duration(c.millis) * time.Millisecond
				l := newLobby()
				l.free, l.share, l.leastBytes = 2, 0.5, max(silentBytes, lobbyBytesMax/(c.files/4)) // four cores
				port := l.newPort(&l.strangers)
				var in atomic.Int64
				var all sync.WaitGroup
				guests := 10 * c.perSecond
				for i := range guests {
					g := l.arrive(port, 1000+i)
					all.Go(func() {
						if g.shake(roundTrip) {
							in.Add(1)
							g.Admit()
						}
					})
					time.Sleep(time.Second / time.Duration(c.perSecond))
				}
				all.Wait()
				fit := int64(strangersBytesMax / max(l.leastBytes, silentBytes+3*greetedBytes) * int(10*time.Second/(2*roundTrip)))
				if t.Logf("round trip %v: %d of %d got in; the room had time for %d", roundTrip, in.Load(), guests, fit); in.Load() < fit/2 {
					t.Fail()
				}
			})
		})
	}
}

func TestANewcomerOutlastsAYoungFloodThatIsStuck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLobby()
		l.strangers.free = 1000 * silentBytes
		port := l.newPort(&l.strangers)
		flood := func(guests int) {
			for range guests {
				g := l.arrive(port, 1)
				g.takeTurn()
				g.endTurn()
			}
			time.Sleep(time.Millisecond)
		}
		flood(1000)
		for range 100 {
			honest := l.arrive(port, 1)
			if flood(20); !honest.present() {
				t.Fatal("it was evicted at once")
			}
			honest.Close()
		}
	})
}

func TestTheFirstInLineIsEvictedOnlyIfItIsSlow(t *testing.T) {
	begun := func(g *Guest) { g.takeTurn(); g.endTurn() }
	inLine := func(g *Guest) { g.lobby.free = 0; go g.takeTurn() }
	for name, c := range map[string]struct {
		first   func(*Guest)
		age     time.Duration
		evicted bool
	}{
		"far away":          {begun, promptWithin / 2, false},
		"slow":              {begun, 2 * promptWithin, true},
		"long kept in line": {inLine, 2 * promptWithin, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			l := newLobby()
			l.strangers.free = 2 * silentBytes
			port := l.newPort(&l.strangers)
			first := l.arrive(port, 1)
			defer first.Close()
			c.first(first)
			time.Sleep(c.age)
			l.arrive(port, 1)
			if l.arrive(port, 1); first.present() == c.evicted {
				t.Errorf("%s: it is still there: %v", name, first.present())
			}
		})
	}
}

// B3012.
func TestHonestGuestsKeepToTheStrangersShareWhileRequestsQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const guests, work = 3000, 3000 * handshake
		l := newLobby()
		port, drained := l.newPort(&l.strangers), make(chan struct{})
		go func() {
			for {
				l.Yield()
				select {
				case <-drained:
					return
				case <-time.After(yieldTime / 2):
				}
			}
		}()
		if took, least := l.rush(t, port, guests, 50), 4*(work-creditMax); took < least || took > 2*least {
			t.Errorf("while requests queued, %v of work took %v", work, took)
		}
		close(drained)
		time.Sleep(time.Second)
		if took := l.rush(t, port, guests, 50); took > work*3/2 {
			t.Errorf("afterwards, %v of work took %v", work, took)
		}
	})
}
