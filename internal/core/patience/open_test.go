package patience

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/tally"
)

// B2364. The node stands still, and so gives no Tick. When it wakes, it sees that its client has left, and then answers the rest of the pipeline.
func TestAllOfAPipelineStaysDoubtedWhileItIsAnswered(t *testing.T) {
	f, book := &forwarder{t: t, now: time.Second}, tally.NewBook(2, new(sync.Mutex))
	c, writes := f.connect(), []*tally.Entry(nil)
	c.step(Event{Kind: Input, Paused: true, Bytes: []byte("a b c")})
	for command := range strings.FieldsSeq("a b c") {
		c.step(Event{Kind: Take, Write: hashOf(command), Since: f.now})
		c.owed, writes = append(c.owed, command), append(writes, c.Open(book, 7, Brief, nil))
	}
	c.answer(1)
	f.now += 1500 * ms
	c.step(Event{Kind: End, Owed: true})
	c.answer(2)
	c.Leave(f.now)
	book.Settle(f.now + time.Second)
	for i := range writes {
		if book.Answer(tally.Rival{Address: book.Address(1)}.About(writes[i:i+1])) == tally.Vouches {
			t.Errorf("it vouches for write %d", i)
		}
	}
}

// B3247. All of the pipeline has come at once, and its reads are answered one by one.
func TestAWriteStaysOpenWhileTheReadsBehindItAreAnswered(t *testing.T) {
	const reads = 40
	f, book := &forwarder{t: t, now: time.Second}, tally.NewBook(2, new(sync.Mutex))
	c := f.connect()
	c.step(Event{Kind: Input, Paused: true, Bytes: []byte("incr" + strings.Repeat(" get", reads))})
	c.step(Event{Kind: Take, Write: hashOf("incr"), Since: f.now})
	c.Open(book, 7, Brief, nil)
	for range reads {
		c.step(Event{Kind: Take, Since: f.now})
	}
	c.owed = strings.Fields("incr" + strings.Repeat(" get", reads))
	for range reads {
		c.answer(1)
		f.now += TickEvery
		c.Warn(nil, f.now, true, false)
		if c.open.arrive(f.now); len(book.Settle(f.now)) > 0 {
			t.Fatalf("it moves on with %d replies still owed", len(c.owed))
		}
	}
}
