package tcp

import (
	"errors"
	"net"
	"syscall"
	"testing"
	"time"
)

func TestOnlyAListenerThatStaysBehindResetsItsBacklog(t *testing.T) {
	const crowd, slow = 60, 300 * time.Millisecond
	for name, tc := range map[string]struct {
		pauses map[int]time.Duration // after so many connections were accepted
		sheds  bool
	}{
		"a quick one":            {},
		"one long pause":         {pauses: map[int]time.Duration{1: time.Minute}},
		"a pause, and then work": {pauses: map[int]time.Duration{1: time.Minute, 20: slow, 40: slow}},
		"slow near the end":      {pauses: map[int]time.Duration{55: slow, 56: slow, 57: slow, 58: slow}},
		"a starved one":          {pauses: map[int]time.Duration{1: slow, 2: slow}, sheds: true},
	} {
		t.Run(name, func(t *testing.T) {
			l, err := Listen(&net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
			if err != nil {
				t.Fatal(err)
			}
			defer l.Close()
			dial := func() net.Conn {
				for deadline := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
					conn, err := net.Dial("tcp", l.Addr().String())
					if err == nil {
						t.Cleanup(func() { conn.Close() })
						conn.SetDeadline(deadline)
						return conn
					} else if time.Now().After(deadline) { // It is refused for a moment while the backlog is reset.
						t.Fatal(err)
					}
				}
			}
			var last net.Conn
			for range crowd {
				last = dial()
			}
			s, now := Shed(l).(*shedder), time.Now()
			s.now = func() time.Time { return now }
			go func() {
				for n := 1; ; n++ {
					conn, err := s.Accept()
					if err != nil {
						return
					}
					conn.Write([]byte{1})
					conn.Close()
					now = now.Add(tc.pauses[n])
				}
			}()
			if _, err := last.Read(make([]byte, 1)); tc.sheds && !errors.Is(err, syscall.ECONNRESET) || !tc.sheds && err != nil {
				t.Errorf("the last of the crowd got %v", err)
			}
			if _, err := dial().Read(make([]byte, 1)); err != nil {
				t.Errorf("a later client got %v", err)
			}
		})
	}
}
