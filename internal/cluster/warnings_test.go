package cluster

import (
	"context"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harrowgate/tappet/internal/core/patience"
)

// B3029. Of the peers that are not silent, one accepts connections and the others have died.
func TestOnlyASilentMachineIsOutOfReach(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := open(t, t.TempDir())
		if err := m.admit(foundWith(t, m.nonce)); err != nil {
			t.Fatal(err)
		}
		var dials, silent atomic.Int64
		m.config.Dial = func(ctx context.Context, _ string) (net.Conn, error) {
			switch peer := dials.Add(1) % 4; {
			case peer < silent.Load():
				<-ctx.Done()
				return nil, ctx.Err()
			case peer < 3:
				return nil, syscall.ECONNREFUSED
			}
			conn, _ := net.Pipe()
			return conn, nil
		}
		for count, want := range map[int64]patience.Reach{0: patience.ToAll, 1: patience.ToSome, 3: patience.ToSome, 4: patience.ToNone} {
			silent.Store(count)
			m.Reach()
			time.Sleep(time.Second)
			if got := m.Reach(); got != want {
				t.Errorf("with %d silent, its reach is %d", count, got)
			}
			time.Sleep(time.Second)
		}
	})
}
