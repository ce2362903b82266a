package group

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command/commandtest"
	"github.com/harrowgate/tappet/internal/core/consensus"
)

// "What is remembered of a token takes memory for about a minute at most." That must hold
// however many there are, and once the writes that made them have stopped.
func TestRecordsGiveTheirMemoryBackWithinAboutAMinute(t *testing.T) {
	const perSecond, burst = 100_000, 25 * time.Second
	r := newRig(t, false)
	turn := func() {
		r.now += consensus.TickInterval
		for node := range r.walls {
			r.walls[node] += consensus.TickInterval.Milliseconds()
		}
		r.tick()
		r.acknowledge()
		r.sent, r.log, r.replay = nil, r.log[len(r.log)-1:], consensus.Replay{}
	}
	for n, end := uint64(0), r.now+burst; r.now < end; turn() {
		for range perSecond * consensus.TickInterval / time.Second {
			n++
			c := commandtest.Batch("incr", "k")
			binary.BigEndian.PutUint64(c.Token[:], uint64(r.walls[1])<<16)
			binary.BigEndian.PutUint64(c.Token[8:], n)
			r.submit(c)
		}
	}
	most, stopped := r.Bytes(), r.now
	for r.Bytes() > most/100 && r.now-stopped < time.Hour {
		turn()
	}
	if took := r.now - stopped; took > 90*time.Second {
		t.Errorf("%d MiB of records took memory until %v after the last token", most>>20, took)
	}
}
