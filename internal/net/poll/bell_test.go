package poll

import (
	"sync/atomic"
	"testing"
	"time"
)

func TestNoRingIsLostHoweverTheBellWaits(t *testing.T) {
	b, err := NewBell()
	if err != nil {
		t.Fatal(err)
	}
	const rings = 600
	var rung atomic.Int64
	heard := make(chan bool)
	go func() {
		for n := range int64(rings) {
			for busyAt := time.Now().Add(-time.Duration(n%3) * dozeMax / 2); rung.Load() <= n; {
				b.Wait(busyAt)
			}
			heard <- true
		}
	}()
	for n := range rings {
		rung.Add(1)
		b.Ring()
		select {
		case <-heard:
		case <-time.After(time.Minute):
			t.Fatalf("ring %d was lost", n)
		}
	}
	Bells{b}.Close()
}
