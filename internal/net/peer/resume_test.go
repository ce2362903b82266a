package peer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
)

// A firewall forgets each connection once it has carried so many bytes, and then drops all that comes either way.
type firewall struct {
	receiver    atomic.Pointer[Transport]
	bytesEach   int64
	cutUntil    time.Time // no new connection can be made, but for the first
	connections atomic.Int64
}

func (f *firewall) dial(ctx context.Context, _ placement.NodeID) (net.Conn, error) {
	if f.connections.Load() > 0 && time.Now().Before(f.cutUntil) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	f.connections.Add(1)
	near, inner := net.Pipe()
	outer, far := net.Pipe()
	var forgotten atomic.Bool
	go func() {
		_, err := io.CopyN(outer, inner, f.bytesEach)
		if forgotten.Store(err == nil); err != nil {
			outer.Close()
		}
		io.Copy(io.Discard, inner)
	}()
	go func() {
		for b := make([]byte, 64); ; {
			n, err := outer.Read(b)
			if !forgotten.Load() {
				inner.Write(b[:n])
			}
			if err != nil && !forgotten.Load() {
				inner.Close()
			}
			if err != nil {
				return
			}
		}
	}()
	go func() {
		defer far.Close()
		f.receiver.Load().greet(far)
	}()
	return near, nil
}

// boot starts a receiver that expects the body, and takes a second to save it.
func (f *firewall) boot(t *testing.T, body []byte) (taken *atomic.Int64) {
	taken = new(atomic.Int64)
	f.receiver.Store(New(t.Context(), Config{Bulk: func(_ placement.NodeID, _ []byte, r io.Reader) error {
		taken.Add(1)
		got, err := io.ReadAll(r)
		if err == nil && !bytes.Equal(got, body) {
			t.Errorf("%d bytes arrived, and they are not the %d that were sent", len(got), len(body))
		}
		time.Sleep(time.Second)
		return err
	}}))
	return taken
}

func TestATransferGoesOnFromWhereEachConnectionWasDropped(t *testing.T) {
	body := make([]byte, 1<<20)
	rand.NewChaCha8([32]byte{}).Read(body)
	for _, bytesEach := range []int64{20_000, chunkBytes + int64(helloBytes) + 8, 100_003, 1 << 20} {
		t.Run(fmt.Sprint(bytesEach), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := &firewall{bytesEach: bytesEach}
				taken, start := f.boot(t, body), time.Now()
				err := New(t.Context(), Config{Dial: f.dial}).SendBulk(2, nil, bytes.NewReader(body))
				drops := f.connections.Load() - 1
				if err != nil || taken.Load() != 1 || drops == 0 || time.Since(start) > time.Duration(drops)*silenceMax+time.Second {
					t.Errorf("after %v, %d drops and %d beginnings: %v", time.Since(start), drops, taken.Load(), err)
				}
				time.Sleep(time.Minute) // for the receiver to end
			})
		})
	}
}

func TestATransferOutlastsACutThatEndsItsConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		body := make([]byte, 1<<20)
		f := &firewall{bytesEach: 700_000, cutUntil: time.Now().Add(6 * time.Second)}
		taken := f.boot(t, body)
		if err := New(t.Context(), Config{Dial: f.dial}).SendBulk(2, nil, bytes.NewReader(body)); err != nil || taken.Load() != 1 {
			t.Errorf("after %d beginnings: %v", taken.Load(), err)
		}
		time.Sleep(time.Minute)
	})
}

func TestAReceiverThatHasRestartedBehindAFirewallEndsTheTransferSoon(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		body := make([]byte, 1<<20)
		f := &firewall{bytesEach: 700_000}
		f.boot(t, body)
		time.AfterFunc(time.Second, func() { f.boot(t, body) })
		start := time.Now()
		if err := New(t.Context(), Config{Dial: f.dial}).SendBulk(2, nil, bytes.NewReader(body)); !errors.Is(err, errForgotten) || time.Since(start) > silenceMax {
			t.Errorf("after %v: %v", time.Since(start), err)
		}
		time.Sleep(time.Minute)
	})
}
