package tcp

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

var errNoSuchHost = errors.New("no such host")

func ipsOf(texts ...string) (ips []netip.Addr) {
	for _, text := range texts {
		ips = append(ips, netip.MustParseAddr(text))
	}
	return ips
}

// answering returns a table whose name servers take so long, and then give these addresses or else an error.
func answering(delay time.Duration, ips ...string) (_ *HostTable, questions *atomic.Int64) {
	questions = new(atomic.Int64)
	return newHostTable(func(string) ([]netip.Addr, error) {
		questions.Add(1)
		time.Sleep(delay)
		if len(ips) == 0 {
			return nil, errNoSuchHost
		}
		return ipsOf(ips...), nil
	}), questions
}

func wantResolved(t *testing.T, table *HostTable, want string, took time.Duration) {
	t.Helper()
	start := time.Now()
	if ips, err := table.Resolve(t.Context(), "db"); err != nil || ips[0].String() != want || time.Since(start) != took {
		t.Errorf("got %v, %v after %v; want %s after %v", ips, err, time.Since(start), want, took)
	}
}

func TestASlowLookupOutlivesItsCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, _ := answering(5*time.Second, "::ffff:127.0.0.2")
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		if _, err := table.Resolve(ctx, "db"); !errors.Is(err, context.DeadlineExceeded) || !strings.Contains(err.Error(), "name servers") {
			t.Errorf("the impatient caller got %v", err)
		}
		wantResolved(t, table, "127.0.0.2", 3*time.Second)
	})
}

func TestKnownAddressesServeUntilTheNameServersGiveOthers(t *testing.T) {
	for _, c := range []struct {
		name, first, later string
		delay              time.Duration
		answer             []string
	}{
		{"prompt", "127.0.0.2", "127.0.0.2", time.Millisecond, []string{"127.0.0.2"}},
		{"slow", "127.0.0.1", "127.0.0.2", 5 * time.Second, []string{"127.0.0.2"}},
		{"silent", "127.0.0.1", "127.0.0.1", 20 * time.Second, nil},
		{"failing", "127.0.0.1", "127.0.0.1", time.Millisecond, nil},
	} {
		t.Run(c.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				table, _ := answering(c.delay, c.answer...)
				table.Remember("db", ipsOf("127.0.0.1"))
				for _, want := range []string{c.first, c.later} {
					wantResolved(t, table, want, min(c.delay, knownPatience))
					wantResolved(t, table, want, 0)
					time.Sleep(time.Minute)
				}
			})
		})
	}
}

func TestRedialsAskOnceASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, questions := answering(0)
		for range 200 {
			if _, err := table.Resolve(t.Context(), "db"); err != errNoSuchHost {
				t.Fatal(err)
			}
			time.Sleep(50 * time.Millisecond)
		}
		if n := questions.Load(); n != 10 {
			t.Errorf("it asked %d times in 10 s", n)
		}
	})
}

func TestAFullTableKeepsTheHostsInUse(t *testing.T) {
	table, _ := answering(0, "127.0.0.1")
	if _, err := table.Resolve(t.Context(), "db"); err != nil {
		t.Fatal(err)
	}
	for i := range hostsMax + 10 {
		table.Remember(fmt.Sprint("old", i), ipsOf("127.0.0.2"))
	}
	if all := table.All(); len(all) != hostsMax || len(all["db"].IPs) == 0 {
		t.Errorf("it has %d hosts, and db is %v", len(all), all["db"])
	}
}

func TestDialTriesEveryAddressAndNamesTheHost(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	addr := fmt.Sprint("db:", listener.Addr().(*net.TCPAddr).Port)
	table, _ := answering(0, "::1", "127.0.0.1")
	conn, err := table.dial(t.Context(), addr)
	if err != nil {
		t.Fatal(err)
	}
	conn.Close()
	listener.Close()
	table, _ = answering(0, "127.0.0.1")
	if _, err := table.dial(t.Context(), addr); !errors.Is(err, syscall.ECONNREFUSED) || !strings.HasPrefix(err.Error(), addr) {
		t.Errorf("with nobody listening it got %v", err)
	}
}
