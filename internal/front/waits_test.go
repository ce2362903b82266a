package front

import (
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
)

// BenchmarkWaits is all that the histogram adds to a request that shares its turn with no other.
func BenchmarkWaits(b *testing.B) {
	l, k := &loop{server: &Server{started: time.Now()}}, &call{}
	k.Batch = command.New("get", "k")
	for b.Loop() {
		l.readClock()
		k.arrived = l.now - 2*time.Millisecond
		l.readClock()
		l.observe(k)
		l.publishWaits()
	}
}
