package cluster

import (
	"context"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// B3029. Of four peers, three have died. The last one's machine accepts connections, unless it is behind a cut.
func TestANodeIsUnheardOnlyWhileAMachineIsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := open(t, t.TempDir())
		if err := m.admit(foundWith(t, m.nonce)); err != nil {
			t.Fatal(err)
		}
		var dials atomic.Int64
		var isCut atomic.Bool
		m.config.Dial = func(ctx context.Context, _ string) (net.Conn, error) {
			if dials.Add(1)%4 != 0 {
				return nil, syscall.ECONNREFUSED
			}
			if isCut.Load() {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			conn, _ := net.Pipe()
			return conn, nil
		}
		for _, want := range []bool{false, true, false} {
			isCut.Store(want)
			m.IsUnheard()
			time.Sleep(time.Second)
			if m.warnings.isUnheard.Load() != want {
				t.Errorf("with a cut that is %v, it says otherwise", want)
			}
		}
	})
}
