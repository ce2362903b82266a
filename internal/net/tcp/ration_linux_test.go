package tcp

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"
)

// connects reports whether the kernel completes a connection from that address.
func connects(t *testing.T, l net.Listener, from string, patience time.Duration) bool {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	to := net.TCPAddr{IP: net.ParseIP(from), Port: l.Addr().(*net.TCPAddr).Port}
	conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: to.IP}}).DialContext(ctx, "tcp", to.String())
	if err == nil {
		t.Cleanup(func() { conn.Close() })
	}
	return err == nil
}

func listen(t *testing.T) net.Listener {
	l, err := Listen(&net.TCPAddr{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	return l
}

func requireFilters(t *testing.T) {
	var err error
	raw, _ := listen(t).(*net.TCPListener).SyscallConn()
	_ = raw.Control(func(fd uintptr) {
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}})
	})
	if err == unix.EPERM {
		t.Skip("this kernel lets only root filter a socket")
	}
}

func TestOnlyAnIgnoredAddressIsKeptOut(t *testing.T) {
	requireFilters(t)
	for ignored, other := range map[string]string{"127.0.0.66": "127.0.0.1", "::1": "127.0.0.1", "127.0.0.1": "::1"} {
		t.Run(ignored, func(t *testing.T) {
			l := listen(t)
			if !connects(t, l, other, time.Minute) || !connects(t, l, ignored, time.Minute) {
				t.Skip("this machine has no IPv6")
			}
			l.Accept()
			conn, _ := l.Accept()
			ignore(l, []netip.Prefix{netip.MustParsePrefix("2001:db8::/64"), Source(conn)})
			if connects(t, l, ignored, 100*time.Millisecond) || !connects(t, l, other, time.Minute) {
				t.Error("the wrong one got in")
			}
		})
	}
}

func TestAnAddressThatKeepsComingIsIgnoredForAWhile(t *testing.T) {
	requireFilters(t)
	l := Ration(listen(t), 100)
	for arrivals := 0; connects(t, l, "127.0.0.66", 500*time.Millisecond); arrivals++ {
		conn, err := l.Accept()
		if err != nil || arrivals == 1000 {
			t.Fatalf("after %d arrivals: %v", arrivals, err)
		}
		conn.Close()
	}
	for _, from := range []string{"127.0.0.1", "127.0.0.66"} {
		if !connects(t, l, from, time.Minute) {
			t.Errorf("%s cannot get in", from)
		}
	}
}

// backlog is a kernel's queue that already holds these callers. It ends when it is empty.
type backlog struct {
	*net.TCPListener // for the filter
	queue            []string
}

type queued struct {
	*net.TCPConn
	from string
}

func (b *backlog) Accept() (net.Conn, error) {
	if len(b.queue) == 0 {
		return nil, net.ErrClosed
	}
	conn := queued{new(net.TCPConn), b.queue[0]}
	b.queue = b.queue[1:]
	return conn, nil
}

func (q queued) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(q.from)} }

// drain returns how many were let in from each address.
func drain(l *Rationed) map[string]int {
	let := map[string]int{}
	for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
		let[Source(conn).Addr().String()]++
	}
	return let
}

func TestWhatABarredAddressHasQueuedIsThrownOut(t *testing.T) {
	const perSecond, each = 1250, 4096
	port := listen(t)
	synctest.Test(t, func(t *testing.T) {
		b := &backlog{TCPListener: port.(*net.TCPListener)}
		l := Ration(b, perSecond)
		l.Trust(netip.MustParsePrefix("10.0.0.1/32"))
		for _, from := range []string{"10.0.0.66", "10.0.0.67", "10.0.0.68", "10.0.0.69"} {
			b.queue = append(slices.Repeat([]string{from}, each), "10.0.0.2")
			start := time.Now()
			if let := drain(l); let["10.0.0.2"] != 1 || time.Since(start) > time.Second {
				t.Errorf("behind %s, these were let in after %v: %v", from, time.Since(start), let)
			}
		}
		ignored := func() int {
			l.mu.Lock()
			defer l.mu.Unlock()
			return len(l.ignored)
		}
		if ignored() < 2 {
			t.Errorf("only %d are still ignored", ignored())
		}
		for left := ignored(); left > 0; left-- {
			if time.Sleep(time.Second); ignored() != left-1 {
				t.Errorf("of %d that were ignored, %d are a second later", left, ignored())
			}
		}
		b.queue = slices.Repeat([]string{"10.0.0.1"}, each)
		if let := drain(l); let["10.0.0.1"] != each {
			t.Errorf("of a rush from where someone has logged in, these were let in: %v", let)
		}
		time.Sleep(2 * barSeconds * time.Second)
		if l.mu.Lock(); len(l.callers) > 0 {
			t.Errorf("%d addresses are remembered", len(l.callers))
		}
		l.mu.Unlock()
	})
}

func TestFloodsFromWhereSomeoneOnceLoggedInKeepNobodyOut(t *testing.T) {
	port := listen(t)
	synctest.Test(t, func(t *testing.T) {
		b := &backlog{TCPListener: port.(*net.TCPListener)}
		l := Ration(b, 1250)
		hosts := []string{"10.0.0.66", "10.0.0.67", "10.0.0.68", "10.0.0.69"}
		for _, from := range hosts {
			l.Trust(netip.MustParsePrefix(from + "/32"))
		}
		var waited time.Duration
		for _, from := range slices.Repeat(hosts, 10) {
			b.queue = append(slices.Repeat([]string{from}, 4096), "10.0.0.2")
			start := time.Now()
			drain(l)
			waited = time.Since(start)
		}
		if waited > time.Second {
			t.Errorf("after ten floods from each, another address waited %v", waited)
		}
		time.Sleep(2 * barSeconds * time.Second) // for its timer to stop
	})
}

// Its logins trail its arrivals by most of a queue.
func TestALongRushThatLogsInIsNotBarred(t *testing.T) {
	const rush, trail = 40_000, 4000
	port := listen(t)
	synctest.Test(t, func(t *testing.T) {
		l := Ration(&backlog{port.(*net.TCPListener), slices.Repeat([]string{"10.0.0.1"}, rush)}, 1250)
		source := netip.MustParsePrefix("10.0.0.1/32")
		l.Trust(source)
		let := 0
		for _, err := l.Accept(); err == nil; _, err = l.Accept() {
			if let++; let > trail {
				l.Trust(source)
			}
		}
		if let != rush {
			t.Errorf("%d of %d were let in", let, rush)
		}
		time.Sleep(2 * barSeconds * time.Second)
	})
}

// B3012.
func TestArrivalsThatLogInUseNoRation(t *testing.T) {
	const rush = 10_000
	port := listen(t)
	synctest.Test(t, func(t *testing.T) {
		l, start := Ration(&backlog{port.(*net.TCPListener), slices.Repeat([]string{"10.0.0.1"}, rush)}, 1250), time.Now()
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			l.Trust(Source(conn))
		}
		l.mu.Lock()
		if took := time.Since(start); took > 0 || len(l.ignored) > 0 {
			t.Errorf("they took %v, and %v are ignored", took, l.ignored)
		}
		l.mu.Unlock()
		time.Sleep(2 * barSeconds * time.Second)
	})
}

func TestAnIgnoredAddressIsHeardAgainOnceItsArrivalsHaveLoggedIn(t *testing.T) {
	const rush = 1000
	port := listen(t)
	synctest.Test(t, func(t *testing.T) {
		l := Ration(&backlog{port.(*net.TCPListener), slices.Repeat([]string{"10.0.0.1"}, rush)}, 1250)
		drain(l)
		for _, ignored := range []int{1, 1, 0} { // The first half of the logins are too few.
			if l.mu.Lock(); len(l.ignored) != ignored {
				t.Errorf("%v are ignored", l.ignored)
			}
			l.mu.Unlock()
			for range rush / 2 {
				l.Trust(netip.MustParsePrefix("10.0.0.1/32"))
			}
		}
		time.Sleep(2 * barSeconds * time.Second)
	})
}

// B3600.
func TestThoseWhoGaveUpInTheQueueAreThrownOut(t *testing.T) {
	port := listen(t)
	dial := func() net.Conn {
		conn, err := net.DialTCP("tcp", nil, &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: port.Addr().(*net.TCPAddr).Port})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		return conn
	}
	dial().Close()
	patient := dial()
	time.Sleep(2 * Prompt)
	conn, err := Ration(port, 100).Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if conn.RemoteAddr().String() != patient.LocalAddr().String() {
		t.Error("the one that had gone was let in")
	}
}
