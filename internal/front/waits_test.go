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

// BenchmarkInspect is all that counting and sampling add to a request, at 500,000 requests a second.
func BenchmarkInspect(b *testing.B) {
	l := &loop{server: &Server{}, meter: newMeter(new(names))}
	k := &call{conn: &conn{}, bytes: callBytesMin, command: uint16(commands["get"].Number)}
	k.Batch, k.conn.ownLabel = command.New("get", "{train:12}:seat:4"), "10.0.0.1:5000 till"
	for n := 1; b.Loop(); n++ {
		if l.inspect(k); n%500_000 == 0 {
			l.sampler.EndWindow(time.Duration(n) * 2 * time.Microsecond)
		}
	}
}
