package client

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestAWindowHoldsOnlyAfterARefusalAmongLargeReplies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var w window
		sentNow := func() attempt {
			time.Sleep(time.Millisecond)
			return attempt{call: new(Call), at: time.Now()}
		}
		allows := func(when string, want int) {
			t.Helper()
			owed := 0
			for owed < 1000 && !w.holdsBack(time.Now(), owed) {
				owed++
			}
			if owed != want {
				t.Errorf("%s it allows %d calls, not %d", when, owed, want)
			}
		}
		refusal := &reply{kind: '-', text: "TRYAGAIN"}
		w.observe(sentNow(), refusal)
		w.observe(sentNow(), &reply{kind: '*', items: []reply{{text: strings.Repeat("x", 1<<20)}}})
		allows("after a refusal that came before any large reply", 1000)

		together := sentNow()
		for range 2 {
			if !w.observe(together, refusal) {
				t.Error("what was sent before there was a window counts as overload")
			}
		}
		allows("after one round of refusals", 8)
		time.Sleep(2 * windowLasts)
		allows("after a silence", 8)
		for range 20 {
			if w.observe(sentNow(), refusal) {
				t.Error("a refusal within the window does not count as overload")
			}
		}
		allows("at its narrowest", 1)

		w.holdsBack(time.Now(), 0)
		time.Sleep(2 * windowLasts)
		allows("once the backlog has gone", 1000)
	})
}
