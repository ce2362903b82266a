package peer

import (
	"context"
	"io"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
)

// A leader lets go of the log that follows a snapshot once it gives that up. So in a busy group, one must at last be waited for.
func TestASaveThatIsAlwaysSlowIsWaitedForInTheEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var saveTime time.Duration
		sender := New(t.Context(), Config{Dial: func(context.Context, placement.NodeID) (net.Conn, error) {
			near, far := net.Pipe()
			takes := saveTime
			go New(t.Context(), Config{Bulk: func(_ placement.NodeID, _ []byte, body io.Reader) error {
				_, err := io.Copy(io.Discard, body)
				time.Sleep(takes)
				return err
			}}).greet(far)
			return near, nil
		}})
		expect := func(save time.Duration, accepted bool, after time.Duration) {
			t.Helper()
			start := time.Now()
			saveTime = save
			if err := sender.SendBulk(2, nil, strings.NewReader("state")); (err == nil) != accepted || time.Since(start) != after {
				t.Errorf("a save of %v ended after %v with %v", save, time.Since(start), err)
			}
		}
		const s = time.Second
		expect(25*s, false, 10*s)
		expect(25*s, false, 20*s)
		expect(25*s, true, 25*s)
		expect(30*s, true, 30*s)
		expect(s, true, s)
		// A disk that was quick, and is stuck, is given up as soon as ever. No wait grows without end.
		for wait := idleTimeout; wait < 4*saveTimeMax; wait *= 2 {
			expect(time.Hour, false, min(wait, saveTimeMax))
		}
		time.Sleep(time.Hour) // for the receivers to end
	})
}
