package poll

import (
	"math/rand/v2"
	"runtime"
	"sync/atomic"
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
		p.Wait(time.Hour)
		for range 3 {
			p.Wait(1 + rand.N(100*time.Microsecond))
		}
	}

	waits := 0
	for end := time.Now().Add(50 * time.Millisecond); time.Now().Before(end); waits++ {
		p.Wait(time.Until(end))
	}
	if waits > 10 {
		t.Errorf("one timeout took %d waits", waits)
	}
}

// Each byte comes as the loop is about to park, and nothing follows that could end the wait in its stead.
func TestNothingThatComesAsTheLoopParksIsMissed(t *testing.T) {
	p, s, far := connect(t)
	defer s.Release()
	defer time.AfterFunc(time.Minute, func() { panic("the loop slept through its input") }).Stop()
	var read atomic.Int32
	s.Ready = func(Readiness) {
		s.Allow(1)
		n, _ := s.Read(make([]byte, 1))
		read.Add(int32(n))
	}
	if err := p.Watch(s, Readable); err != nil {
		t.Fatal(err)
	}
	const rounds = 5000
	go func() {
		for i := range int32(rounds) {
			for read.Load() < i {
				runtime.Gosched()
			}
			far.Write([]byte{0})
		}
	}()
	for read.Load() < rounds {
		p.idleTime = time.Hour // so that it does not doze
		for start, spin := time.Now(), rand.N(10*time.Microsecond); time.Since(start) < spin; {
		}
		p.Wait(time.Hour)
	}
}
