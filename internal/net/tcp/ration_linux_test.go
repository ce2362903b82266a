package tcp

import (
	"context"
	"net"
	"net/netip"
	"testing"
	"time"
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

func TestOnlyAnIgnoredAddressIsKeptOut(t *testing.T) {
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
	l := Ration(listen(t), 100).(*rationed)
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
