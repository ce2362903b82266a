package front

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command/commandtest"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// newExchangeRig leaves it to the test to be the store, behind an exchange that is not yet open.
func newExchangeRig(t *testing.T) (r *rig, x *Exchange) {
	r = newRigRunBy(t, Config{}, func(r *rig) (end func()) {
		x, end = r.RunWithExchange()
		return end
	})
	r.Attach(r, func() *placement.View { return r.view })
	return r, x
}

// storeTurn runs all that waits in the exchange, and returns how many requests that was.
func (r *rig) storeTurn(x *Exchange) int {
	requests := x.Take()
	for _, req := range requests {
		if !req.EndIfBarred() {
			commandtest.RunWith(&r.runner, r.states[req.Group], &req.Batch, r.wall, &req.Reply)
			req.End(group.Done, 0)
		}
	}
	x.Answer(requests)
	return len(requests)
}

// runStore serves the exchange on a goroutine that takes a turn only when it is woken.
func (r *rig) runStore(x *Exchange) (end func()) {
	woken, ended := make(chan bool, 1), make(chan bool)
	wake := func() {
		select {
		case woken <- true:
		default:
		}
	}
	x.Open(wake)
	wake()
	var running sync.WaitGroup
	running.Go(func() {
		for {
			select {
			case <-woken:
				r.storeTurn(x)
			case <-ended:
				return
			}
		}
	})
	return func() {
		close(ended)
		running.Wait()
		x.Close()
	}
}

func TestABacklogStaysWithItsConnectionsAndKeepsItsOrder(t *testing.T) {
	for _, busy := range []int{1, loops} {
		t.Run(fmt.Sprint("in ", busy, " loops"), func(t *testing.T) { testBacklog(t, busy) })
	}
}

// testBacklog allows each of so many busy loops to pass the exchange's limit by one turn.
func testBacklog(t *testing.T, busy int) {
	const each = 5000
	r, x := newExchangeRig(t)
	x.Open(func() {})
	var users []user
	for i := 0; len(users) < 3; i++ {
		u := r.dial()
		if u.play("PING -> PONG"); i%loops < busy {
			users = append(users, u)
		}
	}
	for i, u := range users {
		u.send(strings.Repeat(fmt.Sprintf("INCR %d\r\n", i), each))
	}
	await(t, "the exchange is full", func() bool {
		x.mu.Lock()
		defer x.mu.Unlock()
		return x.work >= exchangeWorkMax
	})
	time.Sleep(50 * time.Millisecond) // A loop that did not stop would take all the rest meanwhile.
	if taken, most := r.storeTurn(x), int((exchangeWorkMax+time.Duration(busy)*turnTimeMax)/(callBytesMin*byteTime))+2*busy; taken > most {
		t.Errorf("the store was given %d requests at once, and should get at most %d", taken, most)
	}

	defer r.runStore(x)()
	for _, u := range users {
		for i := range each {
			u.expect(fmt.Sprint(i + 1))
		}
	}
}

func TestAClosedExchangeTurnsRequestsAway(t *testing.T) {
	r, x := newExchangeRig(t)
	r.dial().play("INCR k -> TRYAGAIN…")

	arrived := make(chan bool, 1)
	x.Open(func() { arrived <- true })
	u := r.dial()
	u.send("INCR k\r\n")
	<-arrived
	x.Close()
	u.expect("TRYAGAIN…")

	defer r.runStore(x)()
	r.dial().play("INCR k -> 1")
}
