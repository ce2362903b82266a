package dispatch

import (
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/resp"
)

// B1375. To leave the link would put the write in doubt, and it could then never have another token.
func TestAWriteThatWasDatedByAGuessWaitsForItsRefusal(t *testing.T) {
	for off, stays := range map[time.Duration]bool{0: false, time.Hour: true, -time.Hour: true} {
		c, now := new(Client), time.Now()
		l, dating := &link{node: &node{client: c}}, &ticket{text: "ticket", known: &c.routes.knownTime}
		call := &Call{Batch: &resp.Batch{Writes: true}}
		call.prepareBatch()
		dating.learnTime(resp.Greeting{UnixMilli: now.Add(off).UnixMilli(), Guessed: true}, nil)
		if call.appendAttempt(nil, dating, 0, now, nil); !l.awaitsRefusal(call) {
			t.Fatal("it may leave before the time is known")
		}
		if dating.learnTime(resp.Greeting{UnixMilli: now.UnixMilli()}, nil); l.awaitsRefusal(call) != stays {
			t.Errorf("once the guess is known to be %v off, staying should be %v", off, stays)
		}
	}
}
