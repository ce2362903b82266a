package tcp

import (
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	arrivalsMax = 32 // of one address in a second, while the ration is short
	ignoredMax  = 64
)

// Ration returns a listener that accepts so many connections a second, and up to a second's worth at once.
//
// The rest wait in the kernel, which has one queue for all addresses: whoever filled it would keep everyone out.
// So once half the ration is gone, an address that keeps coming is ignored for the rest of a second. Its SYNs are
// dropped, which costs this process nothing, and an honest client only the wait until TCP sends them again.
func Ration(l net.Listener, perSecond int) net.Listener {
	return &rationed{Listener: l, ration: rate.NewLimiter(rate.Limit(perSecond), perSecond)}
}

type rationed struct {
	net.Listener
	ration *rate.Limiter

	mu       sync.Mutex
	arrivals map[netip.Prefix]int
	ignored  []netip.Prefix
}

func (l *rationed) Accept() (net.Conn, error) {
	time.Sleep(l.ration.Reserve().Delay())
	conn, err := l.Listener.Accept()
	if err == nil && l.ration.Tokens() < float64(l.ration.Burst())/2 {
		l.count(Source(conn))
	}
	return conn, err
}

func (l *rationed) count(source netip.Prefix) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.arrivals == nil {
		l.arrivals = map[netip.Prefix]int{}
		time.AfterFunc(time.Second, l.forget)
	}
	if l.arrivals[source]++; l.arrivals[source] == arrivalsMax && len(l.ignored) < ignoredMax {
		l.ignored = append(l.ignored, source)
		ignore(l.Listener, l.ignored)
	}
}

func (l *rationed) forget() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.arrivals, l.ignored = nil, nil
	ignore(l.Listener, nil)
}

// Source is where a connection comes from. It takes an IPv6 network for one address, as one machine may have all of it.
func Source(conn net.Conn) netip.Prefix {
	ip := conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()
	source, _ := ip.Prefix(min(ip.BitLen(), 64)) // the length is in range
	return source
}
