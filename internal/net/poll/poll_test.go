package poll

import (
	"math/rand/v2"
	"testing"
	"time"
)

// An alarm is kept from one wait to the next. Whatever it was last set for, and
// whenever it rang, no wait may outlast its own timeout, or return at once for ever.
func TestEveryWaitEnds(t *testing.T) {
	p, err := New(0)
	if err != nil {
		t.Fatal(err)
	}
	defer p.Close()
	defer time.AfterFunc(time.Minute, func() { panic("a wait outlasted its timeout") }).Stop()
	for range 500 {
		time.AfterFunc(rand.N(100*time.Microsecond), p.Wake)
		p.Wait(time.Hour, nil)
		for range 3 {
			p.Wait(1+rand.N(100*time.Microsecond), nil)
		}
	}

	waits := 0
	for end := time.Now().Add(50 * time.Millisecond); time.Now().Before(end); waits++ {
		p.Wait(time.Until(end), nil)
	}
	if waits > 10 {
		t.Errorf("one timeout took %d waits", waits)
	}
}
