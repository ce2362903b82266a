package tcp

import (
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// Prompt is how soon an honest client expects an answer to each step of its login, and sends the next.
const Prompt = 500 * time.Millisecond

const (
	arrivalsMax = 32  // of one address in a second, while the ration is short
	excessMax   = 128 // beyond those, before it is barred
	barSeconds  = 20  // of being heard, and keeping within bounds
	refusalsPer = 8   // cost as much as one connection that is let in

	graceMax      = 4096 // arrivals, a full queue, which all trusted addresses share
	gracePerLogin = 2

	sparesMax = 1 << 14 // which all trusted addresses share, and only logins restore

	ignoredMax = 64
	trustedMax = 1 << 16
)

// A Rationed listener accepts so many connections a second, and up to a second's worth at once.
//
// The rest wait in the kernel, which has one queue for all addresses: whoever filled it would keep everyone out.
// So once half the ration is gone, an address that keeps coming is ignored for the rest of a second. Its SYNs are
// dropped, which costs this process nothing, and an honest client only the wait until TCP sends them again.
//
// But an address is seen only at the head of that queue, by when it may have filled it. So one that comes far too often
// with no login is barred: what it has in the queue is thrown out, and of all that are barred, only one a second is heard again.
//
// A rush of honest clients looks the same until its logins begin. So addresses from which someone has logged in
// have some grace first, which only logins restore.
type Rationed struct {
	net.Listener
	ration *rate.Limiter // in refusals

	mu      sync.Mutex
	callers map[netip.Prefix]*caller // nil while there are none, and no timer runs
	ignored []netip.Prefix           // the longest first
	trusted map[netip.Prefix]bool
	grace   int
	spares  int
}

type caller struct {
	arrivals    int // in this second, and while it stays ignored
	excess      int
	secondsLeft int // until its excess is forgotten
}

func (c *caller) barred() bool { return c.excess >= excessMax }

// Ration takes over a listener.
func Ration(l net.Listener, perSecond int) *Rationed {
	refusals := perSecond * refusalsPer
	return &Rationed{Listener: l, ration: rate.NewLimiter(rate.Limit(refusals), refusals), trusted: map[netip.Prefix]bool{}, grace: graceMax, spares: sparesMax}
}

// Accept returns the next connection that is not thrown out.
func (l *Rationed) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		// If those who have given up took a whole arrival, their next attempts would keep the queue too long for anyone to wait (B3600).
		if l.admits(Source(conn)) && !hasGivenUp(conn) {
			l.spend(refusalsPer)
			return conn, nil
		}
		conn.(interface{ SetLinger(int) error }).SetLinger(0) // so that the kernel keeps nothing of it either
		conn.Close()
		l.spend(1)
	}
}

func (l *Rationed) spend(refusals int) { time.Sleep(l.ration.ReserveN(time.Now(), refusals).Delay()) }

// Trust says that someone has logged in from the address. That refunds its arrival, so only those who come in vain use the ration up.
// Once most of it is back, the address is heard again.
func (l *Rationed) Trust(source netip.Prefix) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.trusted) == trustedMax {
		clear(l.trusted)
	}
	l.trusted[source], l.grace, l.spares = true, min(l.grace+gracePerLogin, graceMax), min(l.spares+1, sparesMax)
	l.refund(source)
}

// TrustSpare does as much for a connection that has shaken hands and waits to be used, if someone has logged in from its address.
func (l *Rationed) TrustSpare(source netip.Prefix) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.trusted[source] || l.spares == 0 {
		return false
	}
	l.spares--
	l.refund(source)
	return true
}

func (l *Rationed) refund(source netip.Prefix) {
	if c := l.callers[source]; c != nil {
		c.excess, c.secondsLeft = 0, 0
	}
	l.ration.ReserveN(time.Now(), -refusalsPer)
	if i := slices.Index(l.ignored, source); i >= 0 && l.ration.Tokens() >= float64(l.ration.Burst())*3/4 {
		l.ignored, l.callers[source].arrivals = slices.Delete(l.ignored, i, i+1), 0
		ignore(l.Listener, l.ignored)
	}
}

func (l *Rationed) admits(source netip.Prefix) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	c := l.callers[source]
	if c != nil && c.barred() && c.arrivals >= arrivalsMax {
		c.secondsLeft = barSeconds
		return false
	}
	if l.ration.Tokens() >= float64(l.ration.Burst())/2 {
		return true
	}
	if l.callers == nil {
		l.callers = map[netip.Prefix]*caller{}
		time.AfterFunc(time.Second, l.endSecond)
	}
	if c == nil {
		c = new(caller)
		l.callers[source] = c
	}
	if c.arrivals++; c.arrivals == arrivalsMax && len(l.ignored) < ignoredMax {
		l.ignored = append(l.ignored, source)
		ignore(l.Listener, l.ignored)
	}
	switch {
	case c.arrivals <= arrivalsMax:
	case l.trusted[source] && l.grace > 0:
		l.grace--
	default:
		c.excess, c.secondsLeft = c.excess+1, barSeconds
	}
	return true
}

func (l *Rationed) endSecond() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.ignored = slices.DeleteFunc(l.ignored, func(source netip.Prefix) bool { return !l.callers[source].barred() })
	l.ignored = slices.Delete(l.ignored, 0, min(1, len(l.ignored)))
	maps.DeleteFunc(l.callers, func(source netip.Prefix, c *caller) bool {
		if slices.Contains(l.ignored, source) {
			return false
		}
		c.arrivals, c.secondsLeft = 0, c.secondsLeft-1
		return c.secondsLeft <= 0
	})
	if ignore(l.Listener, l.ignored); len(l.callers) == 0 {
		l.callers = nil
	} else {
		time.AfterFunc(time.Second, l.endSecond)
	}
}

// Source is where a connection comes from. It takes an IPv6 network for one address, as one machine may have all of it.
func Source(conn net.Conn) netip.Prefix {
	ip := conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()
	source, _ := ip.Prefix(min(ip.BitLen(), 64)) // the length is in range
	return source
}
